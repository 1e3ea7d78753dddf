# The second reading of a last write had a wrong figure

**Found by** a tester of recent fixes (a model) that had not written the code. It came of [giving both readings](diff-calls-slower-restart-quicker.md).

**Showed as** 2.9% for a write in three steps, and 33.3% for three writers side by side, where the truth was 9.1%.

**Cause.** The figure was worked out apart, from one length for each region.

**Fix.** All readings go through the same sums, and the same bound by each step's own length.

**Test.** `like_work::the_other_reading_holds_however_a_last_write_is_shared_out`. The cost was not measured.
