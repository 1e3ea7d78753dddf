# Recording every Slurm job

The task prolog runs for every task, most of them no MPI ranks, and its failure ends the task. So it makes no call and no spool. It prints variables, and agents do the rest.

**One spool a launch.** A spool for each job, with its numbered folders, was the first plan. But folders are numbered by the claims before them, so removing the first while a second launch
starts would split that one. Each launch therefore names its spool from the environment: by its launcher's name for it, or else by the step. The step alone will not do
under `mpirun`, whose ranks on the first host are in none.

**The limit.** Punching holes needs support that NFS 3 lacks, and segments would change every reader. Instead a file that is half full, and at least half acknowledged,
is replaced by its unacknowledged end. Cursors count bytes as written, so they stay valid. A plain `record` has no limit, since on a home its spool is what makes the trace.

**Removal** was first done by each rank for itself. [That lost recordings](bugs/agent-erases-only-copy.md).

**Killed jobs** keep their spool until `slurm collect`. A server could seal a silent trace by itself, but it cannot tell a dead job from a cut network, and a sealed trace takes no more.

The tests run Slurm 22.05 on one host with `proctrack/linuxproc`. Control groups and several hosts have not been tried.
