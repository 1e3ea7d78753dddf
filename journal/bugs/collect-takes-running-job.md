# `slurm collect` sealed a running job

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Without file locks, it sealed and removed a suspended job, and with its clock 11 minutes ahead a running one. 203 of 750 steps were left.

**Cause.** A lock that failed counted as free. That left only a comparison of this host's clock with the files' times.

**Fix.** If a lock fails, for `collect` or for an agent, or the mount's locks are local to a host, `squeue` must say that the job has ended. If it cannot,
the spool is kept, and the error gives the cure. In any case the files must not grow for 12 s, or for `--idle` if that is less. No mount with local locks was at hand, so that case has not been run.

**Test.** `record::only_copy::collect_leaves_a_running_job_whatever_its_file_system_cannot_tell`.

**Cost.** If there is an unfinished spool, `collect` waits up to 12 s once.
