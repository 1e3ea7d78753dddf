# A merge that deadlocks passes `--memory`

**Found by** a tester (a model) that had not written the code. A merge of a small coupled job deadlocks in step 15. One server refused it in a second, but one of three with 400 MiB passed 800 MiB first. 0.7.0 did the same.

**Cause.** A part of a survey that did not begin as the one before it ends looks further back. That went on through a deadlock, behind which each window adds all its entries to the state.

**Fix.** Looking back stops at a deadlock. The leader asks no part behind one again, until that has turned out to be none. A survey without a deadlock does what it did.

**Test.** `reshape::a_survey_edits_few_windows_behind_a_deadlock` in `crates/sim`.
