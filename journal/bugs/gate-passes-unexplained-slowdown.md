# The gate passes slowdowns as `inconclusive` (open)

**Found by** a tester (a model) that had not written the code, and by a reading of the gate's design.

| How it shows | Cause |
|---|---|
| Against one recording, a slowdown over the limit with no finding exits with 0 | It may be chance, and is given the benefit |
| One sick job among eleven baselines lets a 50% slowdown pass | It widens the interval |
| An output that the common steps have once passes at up to twice its rate | Its period is not known |

**Narrowed.** Up to a quarter of the recordings are named if they lie far from the rest, and the answer gives the change against that rest. Fewer than four cannot show which is disturbed. Each possible number of disturbed recordings takes one pass over the samples.

**Failed attempt.** The first two were refused with status 1, and that was undone before any release. Where three of twelve runs of one program landed on nodes that are 10% slower, those three failed, as would each run after an accepted slowdown. So did two like recordings that differ by chance. That broke the promise that under 1 in 100 like runs fail, and scripts that count on 0 for `inconclusive`. The simulation that had cleared it had normal scatter only.

**Likely fix.** Close the gate only on a run that is like neither the rest nor the disturbed recordings. It needs a simulation with long tails, since a new run may be disturbed by another amount.

**Tests.** `baseline::tests::disturbed_recordings_are_named_and_a_run_like_them_does_not_fail` in `crates/diff`. The expected failure shows the second row.
