# A preempted receiver made a buffered send seem to hold it

**Found by** a tester of the recorder (a model) that had not written the code, on a machine with ten times more threads than cores.

**It showed as** a predicted cost of about 100 ms, with no range, for a delay that really costs nothing. The job sends with `MPI_Bsend`, and in the recording its receiver was
preempted for 130 ms or more after the sender's move.

**Cause.** A long call got an edge from its partner's return to MPI only if that came in the last quarter of the call. Otherwise all of the call was a fixed cost, in every end of the range.

**Outcome: two truths give the same rows.** The data needed the sender and the receiver was then preempted, or the transfer took all that time. The second is still the likeliest replay.
The first is now a [possible edge](../possible-edges.md), from the partner's longest absence within the call, for sends, large receives and collectives alike. So is a return that was turned down because the caller was mostly off its CPU.
Test: `ends::a_receive_that_ends_long_after_its_senders_return_may_have_waited_for_that`, in `crates/sim`. It has only the receive. A receive of an eager message gets no such edge, since its data needs no further call.

**Measured.** A signal handler that sleeps for 150 or 400 ms in the receive shows the bug at any load. Under Open MPI the delay then really costs nothing (403 to 413 ms without it, 411 to 412 with).
The prediction was 98 to 100 ms, and is now 0 to 94 and 0 to 98. On twelve real traces with three scenarios each, no figure moved, and no range's width by 0.1% of the change.

**Not built.** The recorder knows how long a rank was off its CPU, so its traces could make the first reading the likeliest. That would move the digests of stored runs, and the record does not say when in the call the core was lost.
