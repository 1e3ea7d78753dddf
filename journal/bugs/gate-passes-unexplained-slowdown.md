# The gate passed slowdowns as `inconclusive`

**Found by** a tester (a model) that had not written the code, and by a reading of the gate's design.

| How it showed | Cause | Fix |
|---|---|---|
| Against one recording, a slowdown over the limit with no finding exited with 0 | It may be chance, and was given the benefit | It is refused with status 1, as other open verdicts are. The reply gives both readings and names `--baseline` |
| One sick job among eleven baselines let a 50% slowdown pass, and was not named | It widened the interval | Up to a quarter of the recordings are named if they lie far from the rest. If the gate closes without them, it is refused |

Leaving the sick ones out was not chosen. A new run may be disturbed as they were, and would be called slower as often as that happens. A run that is slower against all of them is still `slower`.
Like runs still fail or are refused under once in 100, in 20,000 simulated gates each with 2, 5 and 30 recordings.

**Cost.** Two like recordings that differ by chance by more than the limit, with no finding, now exit with 1. Each possible number of disturbed recordings takes one pass over the samples.

**Left.** Fewer than four recordings cannot show which is disturbed. An output that the common steps have once still passes at up to twice its rate.

**Tests.** `baseline::tests::disturbed_recordings_are_named_and_let_no_slowdown_pass` and `noise::a_slowdown_that_has_no_finding_does_not_pass_the_gate` in `crates/diff`.
