# A step that lost time is healthy, or its stall is not listed

**Open.**

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too.

**How it shows.**

| Seed | Is missed |
|---|---|
| 2200246 | A large fault: a pipeline's rank 12 of 14 stalls for 125 ms in every sixth step, and `stalls` lists nothing |
| 2100440 | A slower network under a solver, whose steps take 22% longer |
| 2013581, 2014136, 2100117 | A slower network, without marks or under a coarse timer |
| 2101925, 2101249, 2013288 | A small stall: without marks, under clock offsets, and in a farm of few tasks |
| 2014042, 2200553 | The cause of one rank's wait |

Seeds 28631 and 29429, which earlier rules left open, are right, and now run with those that must be.

**Cause.** Not traced for each seed. The rules are in `stalls.rs`, `excess/network.rs` and `excess/farm.rs` of `crates/blame`, and in the estimate of clocks.

**Tried.** Nothing that was aimed at these seeds. The other fixes to `blame` mended none of them.

**Expected failure.** `known_issues::judge_false_healthy`, in `crates/blame`.
