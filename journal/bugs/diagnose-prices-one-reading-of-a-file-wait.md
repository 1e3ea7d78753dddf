# `diagnose` priced one reading of a wait for a file and messages

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** all of such a wait's time as the gain from communication, or from file calls, with no range or note. Only `run` [had a range](waitall-hides-file-wait.md).

**Cause.** A finding's range is made apart from a run's.

**Fix.** That of communication or of file calls moves out by the time of those waits, as far as the finding's steps have room for them. A note gives both readings.
`tolerance` says "at least", with both readings. A run whose range has some width no longer says that no event changed.

**Closed as two truths with one input.** A slow sender was still priced as if the message had ended last, though a write may hide all its lateness. Widening every finding's range [was undone](short-file-waits-hide-any-gain.md).
Now each finding of compute is replayed at both ends of a run's range, and the low end has the file take all of such a wait. So the gain of 240 ms has a range from 0. The first sentence gives communication's range too.
Where a trace only counts such waits beside large messages, as OTF2 does, the range falls by all ranks' time in them. See [Open costs](../open-costs.md).

**Tests.** `ends::` in `crates/blame`, and `combined::the_range_holds_whether_a_wait_for_both_...` in `crates/cli`.
