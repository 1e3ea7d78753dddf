# Snapshots stop while one thread of a rank is blocked (open)

While a thread is in a send or a collective and another thread of its rank goes on calling MPI, the agent cannot lay the later calls on the rank's line.
Its chunks have a gap until the call returns, so snapshots end there. Blocking receives are let go, and reports are read beyond the gap, so a hang is still seen.

A snapshot cannot take the empty chunk that stands in for the gap: without the blocked call's post, later messages on its channel would be matched with the wrong receives.
The cure is for the agent to fill the place early, from the thread's slot in shared memory, and to write the call as a completion once it returns. The slot has no sizes yet, and a post needs them.

**Expected failure.** `tests/known_issues/cluster/blocked-thread-stops-snapshots.py`: a snapshot has 50 of 300 steps.
