# A merge was refused for memory that its own survey held

**Found by** a tester (a model) that had not written the code, in the fix of [questions that passed `--memory`](changed-graphs-pass-memory.md). An idle server of 460 MiB refused a `--merge` of 32,768 ranks after 95 s, since its memory was in use. 0.7.0 ran it.

**Cause.** The ends of a range are surveyed at once, and only one fitted. The other gave up after 10 s, which cancelled the first, so each retry began again. Two parts of one survey on one server could do the same.

**Fixed.** The deadline is there because whoever holds the memory may be waiting for the survey. A survey's part waits for no other, so the 10 s now count only while none is at work on that server.

**Cost.** A submit may wait behind other surveys where it was told to try again.

**Test.** `reshaped::tests::a_survey_waits_out_other_surveys_but_not_work_that_may_wait_for_it`.
