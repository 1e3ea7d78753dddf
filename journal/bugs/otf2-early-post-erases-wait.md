# A send on another thread turned an OTF2 call's wait into fixed time (fixed)

**Found by** a tester of the importer (a model) that had not written the code. No release had it.

**It showed** in a written archive. Rank 0 waits 300 ms in `MPI_Allreduce`, and 10 ms before the end its second thread begins a send. Removing the stall gave back 10 ms, not 300.

**Cause.** The fix of [otf2-threads-overlap](otf2-threads-overlap.md) put the post at its own time, and the waiting call after it.

**Fix.** The post goes no later than the start of the call that ends next. The finder's archive gives back 300 ms, whichever thread waits.

**Test.** The last case of `otf2::what_overlapping_calls_give_is_posted_before_any_reply`, in `crates/formats`.

**Cost.** Such a send or collective shows earlier than it was, so a rank that waited for it loses that wait instead. A rank has one line of events, in which no post can lie within a call. At the call's end it made cycles, and at its own time it erased the wait.

**Outcome.** The post now [keeps its time](../threads-on-one-line.md#a-post-within-another-threads-wait), and the time before it is that thread's compute. Only the sends of a thread in the background leave a wait whole. So the first archive gives back 10 ms again, which is right if a rank needs that one send. The tests are `otf2::a_send_within_another_threads_wait_keeps_its_time`, and `waits::a_heartbeat_leaves_a_wait_whole` in `crates/timeline`.
