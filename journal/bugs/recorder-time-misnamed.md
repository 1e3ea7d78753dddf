# A stop within the recorder's reading was told as computing

**Found by** a tester of the recorder (a model) that had not written the code, and the project's own records.

**How it showed.** In 5 of 1,791 stops of a polling rank, `why` said that it had computed too long. On a full node, some of an agent's time also counts as its rank's.

**Cause.** A stop between the clock and the kernel's counts lengthened one event, and showed in the reading of the next.

**Fix.** A reading that took 0.5 ms or more is taken again, and its event ends with the new one.
An agent without an idle core also took batches of under 500 calls at any moment. It now lets them grow until the rank hands its core over. At 300
calls in 16 ms, `flush` events had 22 ms of an agent's 110 before, and 125 ms of 140 after, each once on a busy machine.

**Failed attempt.** With that alone, a rank handed its core over between two polls of a loop that naps. The loop was then no longer one wait, and
a stall of 300 ms was priced at about 100. A rank whose last call was an empty poll now keeps its core.

**Second attempt** ([the patch](../paths/handover-within-polls.patch), against 334859a8). A rank hands its core over between polls too, and the graph takes a
recorded `flush` there for a pause of no length. The expected failure then held, with 295 ms of `flush` for an agent's 280. Two ranks on one core, of which one polled
through a stall of 1 s, still had their 8 loops merged and the stall priced at 1.0 s. Each was run once, on a busy machine.

It was not kept. A `flush` that is merged into a wait shows in an export, but answers still do not give it to the tracer, so only work with tests in it gains. And by reading, it
breaks four things that are right today:

- A long wait for room in the ring is a `flush` too, and would vanish in a loop. A limit on the length would cut loops under load, so a handover needs a mark of its own.
- A `flush` between a spin and its `MPI_Wait` parts the two.
- It counts as a call of the main thread, so one that only polls would turn the working thread into a helper.
- The agent would no longer carry a stop within a loop on to its last poll.

**Left.** So the batches of a rank that only polls are in no `flush`, nor are uploads. The kernel does not say who preempted a thread. At under 1,000
calls a second, a handover could cost a rank up to 20 ms, to name a batch that takes about 0.1 ms.

**Tests.** `record::marks::an_absence_within_the_recorders_reading_is_told_with_the_event_that_it_lengthens`, and
`record::time::so_it_does_for_a_rank_that_makes_few_calls`.

**Cost.** One more look at the clock for some readings. On a full node, jobs of 1,000 to 25,000 calls a second a rank now have `flush` events.

## Fixed in 0.5.0

The kernel does not say who preempted a thread, but the agent knows when it ran itself. With no idle core it now keeps all its
threads on its rank's core, and reads its own processor time before and after each wait. As much of a preemption as that time can
cover becomes a new reason, `tracer`. It is a part of the event that it lengthened and no event of its own, so none of the four things above
breaks: a loop of polls stays one wait. In a call it counts as the tracer's time, and in a compute block it is the stall's `cause`.

Absences under 1 ms are named for no reason, this one included. A counter of the health report has the agents' whole time.

**Wrong first guess.** Tying the agent to the rank's core after the first measurement of 50 ms. That is too little evidence that a node is full, and
`an_agent_gets_its_launchers_cores_and_no_more` failed. It now takes three measurements, 350 ms in all.

**Tests.** `record::time::so_it_does_for_a_rank_that_only_polls`, and `lost::tests` in `crates/agent`. The first replaces the expected failure. That asked for a
quarter of the agent's time in `flush` rows; this asks for half of it in `tracer` parts.
