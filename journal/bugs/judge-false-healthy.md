# A step that lost time is healthy, or its stall is not listed

**Fixed,** by [naming what was measured](../measured-before-replayed.md). The seeds below are right, in
`judged::delays_that_a_replay_of_the_step_does_not_show_are_named`, or state their loss and name no rank, with the undecided ones.
2101925 makes no false statement: `judged::a_stall_that_is_not_named_lies_within_the_bounds_that_the_answer_states`.
The rest is how it stood before.

It was more frequent since [the rebuild on the loss table](../why-on-the-loss-table.md), which dropped most of the fixes below as rules for one case.
9001536 is mended. These miss, and all but the first row were right or undecided in 0.4.0:

| Seeds | Cause |
|---|---|
| 2100117, 2101925, 9000598 | As under "Left" below |
| 2001157, 2013288, 2101249, 9002873 | The table has the delay, but a replay gives under 1% back: polls keep their lengths, or found steps or estimated clocks give it slack |
| 2008747, 2014080, 2200553, 2007575, 2006770 | A long wait, steps after the stall, that no edge ties to it. Most are polling loops that overslept |
| 30366 | The step after a stretch has its usual length, though the other model ends it late |
| 2003414 | Without regions, a pipeline's last rank has no peers, and so no level |

304305, 2000583, 2002744, 2200137 and 3002351 were right, and now end in "cannot tell": `known_issues::judge_cannot_tell`.

Fresh seeds that miss, and have no test: 8200030, 8200338, 8200343, 8300034, 8300145, and 8300128, where a farm's worker stalls for 11 ms and `stalls` is empty.

Naming every delay of twice the bound, whatever a replay gives back, mended the second row. It also named stalls that slack had really absorbed, which three tests forbid, and was undone.

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too. Those from 9000000 on came from 3,000 more.

**How it showed,** with each seed's cause and fix:

| Seed | Was missed | Cause | Fix |
|---|---|---|---|
| 2200246 | A pipeline's rank 12 of 14 stalls for 125 ms in every sixth step | Its ranks fell out of time and became a step group of their own, which caught up each time. Another group's stall was listed only if the whole run gained | `stalls` lists those of a group that marks the same steps, as `why` did |
| 2100440, and the fresh 7001726 | A slower network under a solver | The graph kept the time in edges, and `why` looked only at calls' residuals | A stretch of slow transfers counts the edges on the path too |
| 2013581, 2014136 | A slower network | Its steps were judged by the one in the middle of the stretch, which had more work too | By the one of middle length |
| 2101249 | A small stall under clock offsets | The estimate of the clocks gave it slack. `why` doubted that, and `stalls` did not | `stalls` lists it last, as undecided |
| 9002873 | The same | `why` doubted the slack only for a stall of 3% of the step | For one of 3% of what the step took too long, unless some rank is always slow |
| 201750 | A stall in a pipeline that fell into several step groups | The largest group shows it a step later | It is the origin if that step of a group with the same marks lost the time |
| 2013288 | One of six stalls in a farm that is too even to be known as one | The worker was not last in that found step | With found steps, it is the origin if most like stalls of its rank lengthen theirs |
| 2100357 | A stall in the last found step | The loss came after that step's end | The search takes in shut-down, if that lost time |
| 2014042 | A long wait under drift | Clocks were placed one at a time, so a ring's last rank had no room, and 206 calls were shifted | If eight bounds or more stay broken, clocks move together, where offsets alone mend all. The worst clock error falls from 4.6 ms to 0.17 ms, and is the same in 149 other drifting programs |
| 7002181 | A wait in a coupled job with frequent stalls | A rank's latest stall was tried first only if it was half of the wait | From a quarter on |
| 2200553 | A wait of 4 ms after stalls of 0.5 ms | A candidate needed one stall of half the wait | Its stalls are summed, if it stands out. The answer is "cannot tell" |
| 2014080 | A wait that most steps have, after polling loops overslept | Only unusual waits had candidates | So has a wait of half a step, if loops on its path overslept as long. The answer is "cannot tell" |

[The other entry](judge-wrong-rank.md) has the scores on fresh seeds.

**Tests.** Those seeds run in `judged::seeds_that_were_once_missed_are_right`, or with the undecided ones.

**Cost.** With estimated clocks, `stalls` explains up to five more steps, and a step whose slack really absorbed a notable stall is undecided.
A trace whose estimated clocks left many calls to be shifted may get other times than under 0.3.0. Speed was not measured.

**Left,** each with a change that was tried and undone:

| Seed | Cause | Tried | Result |
|---|---|---|---|
| 2101925 | Four of the program's steps are [found as one](found-steps.md), of which the stall is 0.6%: under the bar of 1% | A bar of 0.5% | This seed then names a wrong rank. Of 375 fresh programs without marks none scores better, and 165 of 6,521 answers change |
| 2100117 | A slower network, of which the found step that is asked about shows 0.5% | Any slow transfers count in a step within a slow stretch | Mends it. Of 3,000 fresh programs none scores better, and three with no fault get a cause for a healthy step, of 4 to 9 us |
| 9000598 | One model waits in the step after the other's stall, which is just under a step long. That later step is shorter than usual | Stalls of half a step count in the next one too | Mends it. In 1,000 fresh programs, 18 more answers about steps of usual length name the stall of the step before |
| 9001536 | A stall of 6% in the first step of a tree of four ranks is not in the books. `why` names the rank, and `stalls` lists nothing. Not traced further | A bar of 0.5% | No change |

Also undone: candidates for a wait of any length after loops overslept. In 3,000 fresh programs, nine healthy waits became undecided, eight of which were at most 5% longer than without the fault.
And doubting the slack for any notable stall: under drift, a slow rank's hiccup of 71 us became the origin of a step, and so did 0.6 ms in a step that a filling pipeline made 28 ms longer.
