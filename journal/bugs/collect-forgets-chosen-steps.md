# `slurm collect` forgot a job's choice of steps

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** With `RIPPLECAST_STEP_COUNT=10` and the cluster out of reach, the trace had 40 steps.

**Cause.** Only the agents' uploads carried the choice.

**Fix.** The spool keeps it beside its cluster's URL, and `collect` sends it.

**Test.** `record::only_copy::collect_keeps_the_steps_that_the_job_chose`.

**Cost.** None.
