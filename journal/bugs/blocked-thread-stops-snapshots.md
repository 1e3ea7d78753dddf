# Snapshots stop while one thread of a rank is blocked (partly open)

**Found by** the project itself: it was a known issue of 0.5.0. With a thread in `MPI_Ssend`, a snapshot had 50 of 300 steps.

**Cause.** While a thread is in a send or a collective and another goes on calling MPI, the agent keeps a place for that call's post. The rank's chunks have a gap there until the call returns.
A snapshot cannot pass over the gap: without the post, later messages on its channel would be matched with the wrong receives.

**Fix.** If threads may call MPI at once, a slot also has its thread and its call's size. After 5 s, the agent writes the post as that of a request, and later the call as the wait for it (`agent/src/blocked.rs`).
That covers sends, `MPI_Sendrecv`, collectives with one count, those of files and windows, and copies and splits of a communicator.
Other calls are described in a record before they are made: those with a count for each peer, among neighbours or between two groups, and those that open a file or a window or make a group's communicator, whose number the agent can work out.
Null arrays and null handles are passed over then, so that MPI still refuses them itself. If the call fails, its post is cancelled.

**Test.** `watching::snapshots_go_on_while_threads_are_blocked_and_the_whole_trace_has_their_calls` in `crates/cli`, with twelve kinds of call, and `harmless::looking_at_a_call_before_it_is_made_ends_no_job`.

**Cost.** Under `MPI_THREAD_MULTIPLE`, a blocking send or collective makes two more stores, and looks its datatype's size up once more. That is before MPI has checked the handle, unless it is null or of another kind. The other calls read their arrays twice, and any collective off the world asks once more whether it is between groups. No time was measured.

## Open

The gap stays for `MPI_Intercomm_create`. Its members meet on the new communicator, whose number depends on the other group, and only the call's result names that.
Posting it late was rejected: the others would seem to wait for this rank, and the whole trace would answer wrongly. A part that learns its communicator at its end would do, but needs a new version of chunks, which servers of 0.5.0 cannot build.

**Expected failure.** `tests/known_issues/cluster/blocked-thread-stops-snapshots.py`.
