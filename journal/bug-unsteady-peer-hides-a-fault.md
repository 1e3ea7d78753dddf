# A slow rank's slower stretch was taken for moved work

**Found by** the project's planted faults, scored beside 0.3.0 on the same seeds. It came with [the rule for rebalanced jobs](bug-rebalanced-job-stalls-by-size.md), and was in no release.

**How it showed.** In the 4-rank LAMMPS trace, `--slow-compute rank=2,step=92..970,by=48%` costs 213 ms, a ninth of the run. No finding had it, and `lost_ns` fell by 19 ms.

**Cause.** Rank 3 is slow on and off all through that recording. It happened to be lighter within the stretch than beside it, so it seemed to have given up the work.

**Fix.** A stretch is no moved work if it leaves its rank heavier than any other rank ever is, by 12% and by half of its rise.

**Scores.** Misses among the 204 faults of seeds 9000..9050 in four real traces:

| | Not named | Not priced | Not in `lost_ns` | Not explained |
|---|---|---|---|---|
| 0.3.0 | 2 | 12 | 10 | 0 |
| Before | 4 | 15 | 13 | 1 |
| After | 3 | 13 | 13 | 1 |

**Left.** This fault is now named and priced, but `lost_ns` grows by only 90 ms; why was not traced. Nearly all that is still worse than in 0.3.0 lies in this trace.
In three of those seeds, the fault shares a finding with what [a slow rank loses anyway](bug-fault-on-a-slow-rank.md), which has an expected failure.

**Test.** `real::a_slow_ranks_slower_stretch_is_no_work_that_an_unsteady_peer_gave_up`, in `crates/blame`. It is skipped where the real traces are missing.

**Cost.** A deal that does leave one rank so heavy is called a fault of that rank. Two ranks with one such fault shield each other, as before.
