# A job of 0.5.0's prolog that starts MPI after the upgrade

A tester (a model) suspected harm where the binary is replaced between a job's prolog and its launch. With the real 0.5.0 and Open MPI, the job ran and exited with 0, and left no file. Each rank warned that it was not recorded, since its agent "may be of another release".

The ring between library and agent is private to a release, and no code is kept to read an older one. By reading, a step of `srun` runs the new prolog and is recorded, and a launch that had begun keeps its agents. So only `mpirun` in a script that began before the upgrade goes unrecorded.
To avoid that, install the new binary under a new path and change the prolog's line.
