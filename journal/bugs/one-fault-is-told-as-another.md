# One fault was told as another

**Found by** a tester (a model) that had not written the code. It showed in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| "The load scatters" led with 619 ms, above the slow rank that was nine tenths of that | `--balance` left out a fault's steps only if they were under a quarter of the run, and so shared the fault too | It leaves out a lasting fault's steps or its ranks, whichever gains more |
| A rank that turned slow in step 11 of 100 was slow "throughout; if that is more work" | A region that runs in every tenth step has too few lulls to date its level, so that held in all steps. And seven steps in eight counted as all | Such a level has the steps of the rank's largest. Three sound steps rule out steady work. Near the table's bar, a level is [dated from its cells](../choosing-between-readings.md) |
| A rank that was three times as slow in steps 10..95 of 100 was slow "throughout" (the judge's course 9000460) | Its other 14 steps lay 4% above its peers' by chance, and that level took in any delays that fill four fifths of the run | A level takes in far larger delays only if they spare under three steps at the ends |
| One stall made uneven load of a slow node | The node's own pace was the mean of its other steps, with the stall. So only the median seemed to have moved | A larger stall is no part of a pace, and the median moves only among uneven loads or where it is measured to fall |

**Failed attempts.** Leaving all of a rank's other delays out of its pace, or all larger ones, made findings of single deals of a dealt load, which an older test forbids.

**Cost.** Beside a lasting fault, the scatter takes two replays in place of one. Its gain is now what sharing gives with the fault still there, so a rank that is slow throughout can hide it.
An uneven load and the scatter on top of it can still overlap, and the sentence then says so.

**Tests.** Both of `courses` in `crates/blame/tests`.
