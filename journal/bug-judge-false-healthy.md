# A step that lost time is healthy, or its stall is not listed

**Partly open.**

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too.

**How it showed,** with each seed's cause and fix:

| Seed | Was missed | Cause | Fix |
|---|---|---|---|
| 2200246 | A pipeline's rank 12 of 14 stalls for 125 ms in every sixth step | Its ranks fell out of time and became a step group of their own, which caught up each time. Another group's stall was listed only if the whole run gained | `stalls` lists those of a group that marks the same steps, as `why` did |
| 2100440, and the fresh 7001726 | A slower network under a solver | The graph kept the time in edges, and `why` looked only at calls' residuals | A stretch of slow transfers counts the edges on the path too |
| 2013581, 2014136 | A slower network | Its steps were judged by the one in the middle of the stretch, which had more work too | By the one of middle length |
| 2101249 | A small stall under clock offsets | The estimate of the clocks gave it slack. `why` doubted that, and `stalls` did not | `stalls` lists it last, as undecided |

[The other entry](bug-judge-wrong-rank.md) has the scores on fresh seeds.

**Tests.** Those seeds run in `judged::seeds_that_were_once_missed_are_right`, and the last with the undecided ones.

**Cost.** With estimated clocks, `stalls` explains up to five more steps. Speed was not measured.

**Left.** These were traced, and not mended:

| Seed | Cause |
|---|---|
| 2101925 | Four of the program's steps are [found as one](bug-found-steps.md), of which the stall is 0.6%: under the bar of 1% |
| 2100117, 2100357 | Found steps end elsewhere than the program's, and the one that is asked about is 0.5% longer than usual, or not at all |
| 2013288 | The farm is too even to be known as one. The stalled worker was not last in that step, so a replay gives nothing back |
| 2014042 | The estimate of drifting clocks moves the rank's wait out of its step |
| 2014080, 2200553 | Polling loops put the ranks out of time. The wait is for ordinary work that began late, and a replay without the stall keeps the pauses as recorded |

Two more show in 0.3.0 too, and were not tried. In 201750, a pipeline's ranks fall into several step groups, and the largest shows each stall a step later than the program does.
In 7002181, a wait in a coupled job with frequent stalls has no unusual cause; that was not traced.

**Expected failure.** `known_issues::judge_false_healthy`, in `crates/blame`.
