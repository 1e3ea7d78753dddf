# A trace without rank 0 lacks its Slurm job's label

**Found by** a tester (a model) that had not written the code. Under the prolog, a script assigns `LD_PRELOAD` before Open MPI's `mpirun`, so the first host is not recorded. `slurm collect` imports the rest, and `traces --label slurm_job_id=N` does not list it. The trace's name still has the job's id.

**Cause.** Only rank 0's agent writes the labels (`agent/src/process.rs`), and `collect` adds none.

**Fix.** `collect` takes the label from the spool's name. It costs nothing.

**Test.** `a_trace_without_rank_0_has_its_jobs_label` in `record::slurm`.
