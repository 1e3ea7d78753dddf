# A stop within the recorder's reading was told as computing (partly open)

**Found by** a tester of the recorder (a model) that had not written the code, and the project's own records.

**How it showed.** In 5 of 1,791 stops of a polling rank, `why` said that it had computed too long. On a full node, some of an agent's time also counts as its rank's.

**Cause.** A stop between the clock and the kernel's counts lengthened one event, and showed in the reading of the next.

**Fix.** A reading that took 0.5 ms or more is taken again, and its event ends with the new one.

**Left.** An agent without an idle core still takes time from its rank with no `flush`, for small batches, uploads, and ranks that only poll.
The kernel does not say who preempted a thread. No attempt was made at that.

**Test.** `record::marks::an_absence_within_the_recorders_reading_is_told_with_the_event_that_it_lengthens`.

**Cost.** One more look at the clock for some readings.

**Expected failure.** `tests/known_issues/recorder/recorder-time-misnamed.py`. With small batches, 1 ms of the agent's 60 was in a
`flush`.
