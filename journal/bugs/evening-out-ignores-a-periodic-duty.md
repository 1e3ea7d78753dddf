# Sharing work evenly was underpriced beside a periodic duty (fixed)

**Found by** a tester of recent fixes (a model) that had not written the code. A master works 2 ms in every fourth step, and seven workers 10 ms in each. Sharing that evenly gives back 119 ms, and `diagnose` says about 81.

**Cause.** The finding's flags add the same time to each step of a light rank, so also on top of its duty.

**Attempt.** Adding a share of its own work [was worse](pipeline-blames-sound-stages.md). `--balance` was not tried: it would also mend the run's stalls, and takes only runs up to some size.

**Fixed.** Two ways of sharing are priced, and the finding has the better. One is `--balance`. The other only takes the heavy ranks to the mean, since the light ones do the rest while they waited.
`--balance` alone was not enough: it leaves out a rank that has no compute at all in a step, and gave 62 ms for 112. See [one set of cells](../findings-of-one-set-of-cells.md).

**Test.** `stages::sharing_work_evenly_allows_for_a_light_ranks_duty`, with six duties, each to within 5%.
