# A drifting load was read as a spell of slow ranks

**Found by** a tester (a model) that had not written the code, in 3 of 1,241 random jobs. It came with [the new readings](../choosing-between-readings.md). Sound ranks were called slow, for 1 to 2% of the run, where 0.7.0 said that the load is uneven.

**Causes.**

1. The reading by segments assumes an even load, and took one for even if under a third of the ranks had entries. A slight drift gives few entries. The ranks that had drifted furthest then stood out from the scatter, though not from the other ranks.
2. A rank that keeps its own pace while the median falls is no fault. That rule had been narrowed to the same third, so a slight deal of the work escaped it.

**Fix.** A spell's rise must be four times the spread of the other ranks' loads in its steps, less their scatter. Where change points have those ranks too, it must be ten times, or else their own pace gives the better price.
The second rule now also holds wherever the median is measured to have fallen. And where the table's finding stays in the steps of a turn, its range reaches down to what the turn measured from the ranks' own pace.

**Failed attempt.** Giving every finding under an uneven load a range for its ranks' other steps did not help the two mispriced jobs, and lifted two sound ranks' stretches over the bar for a finding.

**Measured** on 1,500 seeded jobs of 8 to 32 ranks. Their loads are even, fixed, drawn, dealt, waves, sawteeth, linear drifts or random walks, and half have a fault.

| | Right | A sound rank is called slow | Right in 0.7.0, and not here |
|---|---|---|---|
| 0.7.0 | 1,174 | 295 | |
| Before | 1,168 | 305 | 13 |

**Cost.** No more is read.

**Test.** `courses::ranks_that_only_drift_furthest_have_no_spell` in `crates/blame`.
