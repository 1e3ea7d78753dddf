# A name that one rank inherited split its job

**Found by** a tester of [the names of more launchers](two-jobs-one-trace.md) (a model) that had not written them. 0.3.0 did not have it.

**How it showed.** MPICH's `mpiexec` ran as task 0 of another launcher, and a wrapper put rank 0 in the background. `record` said that the command had run two jobs.

**Cause.** Rank 0 had only the inherited name, since the proxy was not among its ancestors. The others had only the proxy's, and ranks with no launcher in common are of different jobs.

**Fix.** A rank whose variables show that such a proxy started it has that launcher with an empty name, which agrees with any. All other names come from variables, which a wrapper passes on.

**Not taken.** Joining ranks that have no launcher in common would refuse two jobs that `srun` and `mpiexec` start together.

**Tests.** `launch` in `crates/agent`.

**Cost.** None.
