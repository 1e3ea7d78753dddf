# A drifting load was read as a spell of slow ranks

**Found by** a tester (a model) that had not written the code, in 3 of 1,241 random jobs. It came with [the new readings](../choosing-between-readings.md). Sound ranks were called slow, for 1 to 2% of the run, where 0.7.0 said that the load is uneven.

**Causes.**

1. The reading by segments assumes an even load, and took one for even if under a third of the ranks had entries. A slight drift gives few entries. The ranks that had drifted furthest then stood out from the scatter, though not from the other ranks.
2. A rank that keeps its own pace while the median falls is no fault. That rule had been narrowed to the same third, so a slight deal of the work escaped it.

**Fix.** A spell's rise must be four times as far as the other ranks' loads have moved apart in its steps, less their scatter. Where change points have those ranks too, it must be ten times, or else their own pace gives the better price.
The second rule now also holds wherever the median is measured to have fallen. And where the table's finding stays in the steps of a turn, its range reaches down to what the turn measured from the ranks' own pace.

**Failed attempts.** Going by how far the others' loads differ, and not how far they moved, lost slight spells under fixed loads. A tester (a model) showed that in 7 of 1,083 jobs.
Giving every finding under an uneven load a range for its ranks' other steps did not help the two mispriced jobs, and lifted two sound ranks' stretches over the bar for a finding.

**Measured** on 2,000 seeded jobs of 8 to 32 ranks, which also guided the changes. Their loads are even, fixed, drawn, dealt, waves, sawteeth, linear drifts or random walks, and half have a fault.

| | Right | A sound rank is called slow | Misdated | Mispriced |
|---|---|---|---|---|
| 0.7.0 | 1,543 | 406 | 28 | 27 |
| Before | 1,532 | 423 | 20 | 25 |
| Now | 1,553 | 407 | 17 | 22 |

**Left.** Three jobs that 0.7.0 had right are still wrong. In two, one sound rank gets a finding of 0.1% and 1.5% of the run. In the third a price is 13% high. One job that was right before this fix, and not in 0.7.0, is wrong again.
Nearly all of the 407 are the table's own findings, as in 0.7.0: a rank whose load has drifted far above its peers' is told as slow, with what was measured. The test of drift is not applied to those.

**Cost.** No more is read.

**Tests.** `courses::ranks_that_only_drift_furthest_have_no_spell` and `courses::loads_that_differ_and_do_not_move_hide_no_slight_spell` in `crates/blame`.
