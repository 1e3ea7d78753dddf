# A slow rank's slower stretch was taken for moved work

**Found by** the project's planted faults, scored beside 0.3.0 on the same seeds. It came with [the rule for rebalanced jobs](rebalanced-job-stalls-by-size.md), and was in no release.

**How it showed.** In the 4-rank LAMMPS trace, `--slow-compute rank=2,step=92..970,by=48%` costs 213 ms, a ninth of the run. No finding had it, and `lost_ns` fell by 19 ms.

**Cause.** Rank 3 is slow on and off all through that recording. It happened to be lighter within the stretch than beside it, so it seemed to have given up the work.

The same chance made moved work of rank 3's own stretches, beside a fault on any other rank. They then dropped out of `lost_ns`.

**Fix.** The peers must also get lighter between the two soundings next to each end of the stretch, by a quarter of what the rank rose there.

**Failed attempts.** Taking no stretch for moved work that leaves its rank the heaviest by far named this fault, but left `lost_ns` short and [made faults of deals](heavy-rank-makes-deals-faults.md).
Asking only at the ends, and not in the middle too, hid a fault on three ranks of the 8-rank LAMMPS trace, where a peer was lighter for one sounding.

**Scores.** Misses among the faults planted in four real traces. Nothing was adjusted to the second block.

| Seeds | | Not named | Not priced | Not in `lost_ns` | Not explained |
|---|---|---|---|---|---|
| 9000..9050 | 0.3.0 | 2 | 12 | 10 | 0 |
| | With the first attempt | 3 | 13 | 13 | 1 |
| | With this fix and [another](fault-on-a-slow-rank.md) | 2 | 11 | 11 | 1 |
| 31000..31050 | With the first attempt | 2 | 13 | 21 | 1 |
| | With both fixes | 2 | 11 | 16 | 1 |

These had misses in those columns that 0.3.0 has not:

| LAMMPS ranks | Seed | Cause | Now |
|---|---|---|---|
| 4 | 9009, 9025, 9050 | Rank 3's stretches were moved work | Right |
| 4 | 9020 | The same | `lost_ns` grows by about 80 of 125 ms, and not by 8. The rest was not traced |
| 4 | 9002, 9008 | A few steps bridged the gap between the fault and what rank 3 loses anyway | As in 0.3.0 |
| 4 | 9032 | Part of the fault is as large as what rank 3 loses anyway | Not named or explained. 0.3.0 joined them too, and passed by a finding of other overruns |
| 8 | 9007 | 24 steps of the fault on rank 3 are moved work, and the rest of that rank's is not listed | Not priced |
| 8 | 9013 | It lay just within the limit before this fix | `lost_ns` grows by 7.6 of 10.3 ms, where 7.7 would pass |

**Tests.** `real::a_slow_ranks_slower_stretch_is_no_work_that_an_unsteady_peer_gave_up` and `real::a_fault_makes_no_moved_work_of_an_unsteady_peers_stretches`, in `crates/blame`. They are skipped where the real traces are missing.

**Cost.** None is known but seed 9013.
