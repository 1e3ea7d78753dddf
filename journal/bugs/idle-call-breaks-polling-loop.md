# A call that changes nothing broke a polling loop

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**How it shows.** A loop that tests for a message also makes a call that changes nothing. If the sender stalls for 300 ms, `why` finds "no single origin", and removing the stall gives nothing back. There is no warning.

**Cause.** Any call but compute and those that depend on no other rank gave the loop up.

**Fixed** for waits that end nothing, as on a null request: they may lie in a pause. `a_spin_survives_waits_for_nothing` in `crates/graph` shows it. The cost was not timed.

The recorder [keeps such waits in the run of polls](test-of-inactive-request-breaks-polls.md), so they hide no hang.

## Repeated finds and cancelled receives

**Fixed,** for the stall and for the hang. Those calls open halves, which stay in their batch, while a held loop outlives batches.

**In the build** (`graph/src/read/vain.rs`), such halves are taken out once a batch is numbered, and the ordinals of the rest are closed up. So imports and older recordings gain too.

- A cancelled receive is a failed poll. A loop may poll by nothing else: post, test, cancel. Its last post, which is not cancelled, changes places with its first, so the loop stays whole and each event keeps its place.
- A repeated find is a local call. As an empty poll it [made work look like waiting](work-beside-found-probe-is-waiting.md). As a local call it would have done the same, since the probes for a stop message remain and a receive ends a run of probes. So after a repeated find, a receive ends no loop.
- The first find keeps its edge. If that message comes in the middle of a loop, the loop is two waits, as it is when it tests two requests. A loop that needs both and one that needs only the later give the same rows.

On the judge's seeds 137400000..137400199, the scores and the misses of `diagnose`, `stalls` and `why` were the same with and without this.

A first version kept only the last cancelled receive. The seeded test showed that a loop which cancels two in each turn was still lost.

**In the recorder** (`recorder/src/vain.rs`), a thread remembers the probes that have found something and the requests that it has cancelled, until its next call that does anything else.
When such a call comes again, the run of polls goes on in the thread's slot, and the record says so. The found message is no need of the rank's. A receive that is posted again is one between its cancel and its next post too.
Doing this in the agent alone was not built: the slot would show the thread outside MPI after each such call.

**A tight loop was still lost on real jobs.** With seven kinds of loop under both MPIs and a stall of 300 ms, all 14 that slept between turns were right, and only 3 of the 14 that spun.
Every call of a spin was a record, so the ring filled, and the waits for the agent cut the loop (up to 245 ms of flushes, with a debug build of the agent on a busy host).
Now, after 16 vain calls within 500 ns of each other, the library folds them into the run of polls (`recorder/src/spin.rs`). A receive's post is put off, and dropped if it is cancelled within the run.
All 14 spins then gave back 294 to 306 ms.

**Cost.** For a loop of `Irecv`, `Isend` and `Waitall`, the library with this and [callbacks](callback-calls-are-dropped.md) took 53 to 57 ns a call, against 48 to 53 ns in 0.6.0 and 21 to 23 ns unrecorded (the least of 300 rounds, in four runs each, on a busy host).

**Tests.** `vain::a_loop_ends_sooner_with_its_message_whatever_else_it_does_in_vain` has 48 seeded loops with any mix of the three calls, cut into chunks anywhere. `vain::work_beside_a_message_that_had_come_is_no_wait_for_it` has the opposite error.
`record::hangs::repeated_finds_and_cancelled_receives_in_a_loop_of_polls_hide_no_hang` kills real jobs under both MPIs.
`record::calls::a_tight_loop_of_vain_calls_is_a_few_runs_of_polls_and_keeps_its_messages` has the spins.
`ends::cancelled_receives_in_a_programs_polling_loops_change_no_prediction` in `crates/sim` adds them to the judge's programs.

**Short gaps.** The spins' test failed in 6 of 9 runs on a shared host. There, enough gaps between calls passed 500 ns that 16 close calls in a row came seldom, and each such gap began the count again.
Now a gap of under 2 us has only the next vain call recorded. In eight spins of 800,000 calls each, that left 7,000 to 67,000 calls, against 51,000 to 214,000. Leaving the record's own time out of the gap added nothing.
