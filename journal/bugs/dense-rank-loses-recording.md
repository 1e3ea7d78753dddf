# A dense rank loses its recording while its agent is held up (partly open)

**Found by** a tester (a model) that had not written the code. After about a million calls the ring's 64 MiB are full, and the rank goes on unrecorded. It warns, and the trace needs `--partial`.

**Cause.** The thread that empties the ring also wrote the spool. So a file system that blocked for a few seconds stopped both.

**Fix.** Another thread writes (`agent/src/spool/backlog.rs`). The agent waits for each write as before, unless the ring is three quarters full. Then up to 32 MiB of chunks wait in its memory, and only after that does the ring grow.

**A failed attempt.** An agent that goes on looks alive, so a spool that had long been stuck then held `MPI_Finalize` for 4 to 6 s. Now the ring says when the current write began, and the agent's own thread writes the last chunks.

**Cost.** One more thread in each agent, and two switches for each chunk. While the spool blocks, a rank and its agent may hold 96 MiB for 64.

**Test.** `record::hung_folders::a_spool_that_blocks_for_more_calls_than_the_ring_holds_loses_none`, with 2.5 million calls.

## Open: an agent that is stopped

Nothing encodes the calls then, so the limit is still a million. A spool that blocks for longer than both buffers last ends the recording too.
A larger ring only moves the limit, and its memory counts against the job's. Recording on after a gap would leave requests, communicators and the order of messages unknown, for the rank's partners too.

**Expected failure.** `tests/known_issues/cluster/dense-rank-loses-recording.py`.
