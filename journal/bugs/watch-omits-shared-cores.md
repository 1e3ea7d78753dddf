# `watch` does not find shared cores (open)

**Found by** the project's own tests on two cores, once their skip was removed. `diagnose` of a snapshot has the finding, and `watch` has only the preempted or sleeping ranks that follow from it.

**Cause.** `excerpt/src/cut.rs` keeps none of the threads' totals, and `examine.rs` never calls `add_shared_cores`.

**Likely fix.** A rank's excerpt carries the totals that were saved around its judged steps, moved as its times are. That changes what servers send each other, and was not tried.

**Expected failure.** `tests/known_issues/cluster/watch-omits-shared-cores.py`.
