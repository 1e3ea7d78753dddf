# Sharing work evenly is underpriced beside a periodic duty (open)

**Found by** a tester of recent fixes (a model) that had not written the code. A master works 2 ms in every fourth step, and seven workers 10 ms in each. Sharing that evenly gives back 119 ms, and `diagnose` says about 81.

**Cause.** The finding's flags add the same time to each step of a light rank, so also on top of its duty.

**Attempt.** Adding a share of its own work [was worse](bug-pipeline-blames-sound-stages.md). `--balance` was not tried: it would also mend the run's stalls, and takes only runs up to some size.

**Test.** The expected failure is `stages::sharing_work_evenly_allows_for_a_light_ranks_duty`.
