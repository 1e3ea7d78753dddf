# Two jobs made one trace

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** Two `record --name ocean` that started together published one trace with a rank of each, and
neither spool could be imported. `record -- sh -c 'mpirun -n 1 prep && mpirun -n 4 model'` published the
preparation, exited with 0 and removed the model's ranks.

**Cause.** A header held only the number of ranks and MPI's name, so any two such jobs joined one upload. A spool was
read only up to the first header's count of ranks, and a rank whose file was taken was dropped.

**Fix.** A job's first agent claims a folder and draws an identity, which goes in the header's `source`. Servers and
`import` already compare headers, so no stored layout changes, and no digest holds it. A later job claims `job-2` inside
the spool. An agent looks at the claims before its rank enters `MPI_Init`, so it does not fill a gap in a job that has ended.
`record` prints an `import` for each recording that it keeps, with a free name and with `--partial` where that is needed.

**Not taken.** An identity in the environment would miss the hosts of a script that lists its variables by hand, and is the
same for all jobs of one command. The ranks could agree on one by a message, but that hangs a job with unrecorded ranks.

**Jobs of one size that start together** are told apart by their launcher's own name for a job: the address of MPICH's `mpiexec` in its proxy's
arguments, Slurm's step, or a variable of PMIx, Intel's `mpiexec`, PALS, ALPS, Flux or `mpirun_rsh`. A name counts only if that launcher's number for
the rank is right, and one that another rank lacks parts no job. Open MPI, MPICH 4.0.2 and 5.0.2, and Intel MPI 2021.20 were run: the last refused both jobs
before, and keeps both now. The other launchers could not be run here, so tests only set their variables.

**Left.** Under any other launcher two such jobs are both refused. Their ranks differ in nothing that MPI defines and that can be had without a message,
and a message needs a communicator that all ranks make. Grouping the ranks afterwards, by any variable that splits them into whole jobs, was
considered: a host's name can do that by chance, and two jobs would then be mixed in silence.

**Tests.** `record::kept` in `crates/cli`, whose first three fail on 0.3.0, and `launch` and `spool::job::tests` in `crates/agent`.

**Cost.** A command with several MPI jobs now exits with 1. Hosts that did not share the spool, which the manual
already required, no longer upload into one trace.

**Outcome.** What is left is a correct refusal, and is not called fixed: no trace is made, both recordings stay, and the error says to give each job its
own `record`. The manual has it as a limit. `record::kept::under_an_unknown_launcher_they_are_refused_with_a_cure_that_works` runs MPICH's proxy under another name,
and checks the refusal and the cure.
