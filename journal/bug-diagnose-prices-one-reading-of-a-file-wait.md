# `diagnose` priced one reading of a wait for a file and messages (partly fixed)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** all of such a wait's time as the gain from communication, or from file calls, with no range or note. Only `run` [had a range](bug-waitall-hides-file-wait.md).

**Cause.** A finding's range is made apart from a run's.

**Fix.** That of communication or of file calls moves out by the time of those waits, as far as the finding's steps have room for them. A note gives both readings.
`tolerance` says "at least", with both readings. A run whose range has some width no longer says that no event changed.

**Open.** A slow sender is still priced as if the message had ended last, with the note and no range, though a write may hide all its lateness.
Widening every finding's range [was undone](bug-short-file-waits-hide-any-gain.md). A fix needs the gain at the low end's edges, which `run` has. The expected failure is `explanations/diagnose-prices-one-reading-of-a-file-wait.py`.

**Test.** `combined::the_range_holds_whether_a_wait_for_both_...` in `crates/cli`. The cost was not measured.
