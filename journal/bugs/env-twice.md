# A second `--env` loaded two recorders

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** In a script's second job, two agents raced for each rank's file, and steps and regions were lost.

**Cause.** `record` kept the earlier copy in `LD_PRELOAD`, and each copy recorded. The earlier choice of steps stayed in the environment too.

**Fix.** `record` drops earlier copies and clears that choice. A second copy that is loaded all the same sees that MPI's symbols are taken, and stays idle.

**Test.** `record::launching::a_shell_can_record_one_job_after_another`.

**Cost.** None.
