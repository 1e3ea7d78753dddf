# The first changed graph after a disk turned slow waited for that disk

**Found by** a tester (a model) that had not written the code. One server of five takes 200 ms a read. On 2,048 ranks and 800 steps, the first `--place` took 98 s, where 0.7 is usual, and later ones 2 to 5 s. Jitter took 0.2 s. The wait grows with the trace: 41 s at 300 steps, and 21 s at 150.

**Cause.** The survey (`server/src/reshaped/survey.rs`) gives each part to one holder, and waits while that holder answers at all. Nobody repeats a slow part.

**Fix.** A part goes to its next holder too once it has taken three times as long as the quicker half of its round, and at least 1 s. The first answer counts, and the other is cancelled.

**Cost.** A part that is alone in its round, or far heavier than the others, may be surveyed twice from then on. Nothing is added to the serial chain, and a backup is one more call of the same size.

**Test.** `reshaped::backups::only_a_part_that_is_far_behind_…` in `crates/server`, on a virtual clock.
