# A stop within the recorder's reading was told as computing (partly open)

**Found by** a tester of the recorder (a model) that had not written the code, and the project's own records.

**How it showed.** In 5 of 1,791 stops of a polling rank, `why` said that it had computed too long. On a full node, some of an agent's time also counts as its rank's.

**Cause.** A stop between the clock and the kernel's counts lengthened one event, and showed in the reading of the next.

**Fix.** A reading that took 0.5 ms or more is taken again, and its event ends with the new one.
An agent without an idle core also took batches of under 500 calls at any moment. It now lets them grow until the rank hands its core over. At 300
calls in 16 ms, `flush` events had 22 ms of an agent's 110 before, and 125 ms of 140 after, each once on a busy machine.

**Failed attempt.** With that alone, a rank handed its core over between two polls of a loop that naps. The loop was then no longer one wait, and
a stall of 300 ms was priced at about 100. A rank whose last call was an empty poll now keeps its core.

**Left.** So the batches of a rank that only polls are in no `flush`, nor are uploads. The kernel does not say who preempted a thread. At under 1,000
calls a second, a handover could cost a rank up to 20 ms, to name a batch that takes about 0.1 ms.

**Tests.** `record::marks::an_absence_within_the_recorders_reading_is_told_with_the_event_that_it_lengthens`, and
`record::time::so_it_does_for_a_rank_that_makes_few_calls`.

**Cost.** One more look at the clock for some readings. On a full node, jobs of 1,000 to 25,000 calls a second a rank now have `flush` events.

**Expected failure.** `tests/known_issues/recorder/recorder-time-misnamed.py`, with a rank that only polls.
