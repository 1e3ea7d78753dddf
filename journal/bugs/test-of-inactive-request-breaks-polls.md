# Testing a request that had ended broke a loop of polls

**Found by** a tester of the clients (a model) that had not written the code.

**Showed** in a loop that tests a finished persistent send beside its receive, or asks `MPI_Request_get_status` about any finished request.
A wait of 0.3 s became 7 to 10 million events, taking the stall out gave back 0 to 3 ms, and a rank that never came back gave no hang.

**Cause.** Every test that succeeded on a handle other than null was recorded as an end. So it was not merged with the polls around it, and counted as progress.

**Fix.** The library keeps the handles that outlast their ends (`recorder/src/ended.rs`), and reports each end once. A start or a free forgets the handle.
Right after an empty poll, [a wait for nothing](idle-call-breaks-polling-loop.md) goes on with the run of polls, for the rank's reports too, and is merged with it if it follows within 500 ns.
A wait that follows later is still written: leaving it out would move the compute before it to another region on ranks without neighbours.

**Cost.** A lock and a look-up for each test that ends a persistent request or peeks, and for each start and end while any such handle is kept. Other calls make one or two more loads. Nothing was timed.
The tester's job of 3 ranks now has 2,239 events.

**Test.** `record::hangs::calls_that_find_nothing_new_in_a_loop_of_polls_hide_no_hang`, with three kinds of call.
