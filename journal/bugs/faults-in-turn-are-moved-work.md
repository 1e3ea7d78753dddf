# Nodes that were slow in turn passed for loads that move

**Found by** a tester of [the fix of rebalanced jobs](rebalanced-job-stalls-by-size.md) (a model) that had not written it. That fix caused it, and no release has it.

**How it showed.** Three nodes were each 50% slower for five of 24 steps, with healthy steps between. There were no stalls, `lost_ns` was 0, and the only finding was an `imbalance`.

**Cause.** The faults themselves made most ranks' levels wander. Soundings eight steps apart then missed a stretch, or took the end of another node's fault for work given up.

**Fix.** Nothing counts as moved if all ranks are at their lightest at one time. A short run is sounded as often as every three steps.

**Test.** `sizes::nodes_that_are_slow_in_turn_are_not_taken_for_loads_that_move`.

**Cost.** As many of the random jobs with moving loads have a false finding as before, less one. Speed was not measured.
