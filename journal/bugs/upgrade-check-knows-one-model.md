# The check of a rolling upgrade knew only one model

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** `ripplecast-faults upgrade` from 0.5.0 failed with 251 violations, and with 167 when that seed was run again.

**Cause.** The checker held every reply against the old binary. The new release has another model, rebuilds each recording, and runs earlier scenarios again. The test in the repository upgrades a binary to itself, so it saw none of that.

**Fix.** There are three references: the old release, the new one, and the new one asked about the old one's runs. The history notes when the work changed hands.

| Reply | Must equal |
|---|---|
| A result, or a trace's summary | That of the release which made the run. Only for a run that was going at the take-over may it be either, and it never changes |
| An answer | That of the release at work, for the release that made the run. If both releases give the timeline, a new run's. Step times and ranks' compute and waiting are always the old release's |
| A refusal of detail | The reference's, and the two releases must give that job different results. `steps` is never refused |
| A list of runs | The known ones, with at most one more for a trace from before, and one for each earlier what-if that was asked about since |

**Outcome.** All 167 pass, with the take-over put by hand at the third server's upgrade. The history with the 251 was not kept. A new run had one violation, which was [a bug](old-run-has-two-lists-of-steps.md).

**Test.** `releases::tests` in `crates/faults` gives the checker each wrong pairing.

**Cost.** The check of an upgrade asks everything three times.
