# `waits` charges a delay to a rank that only waited for a lock (open)

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 answers the same.

**Shows** where ranks take `MPI_Win_lock` in turn before an allreduce. In a recording, rank 2 held the lock 300 ms too long, and
`waits` said that rank 0 caused 346 ms and rank 2 caused 37 ms. `why` and `diagnose` named rank 2. The health report warns that
the calls are not modelled, but `waits` does not.

**Cause.** The trace does not say whom such a call waited for, so all its time is its own rank's in the delay costs. `why` links it to
the stall by their times, and `waits` follows only edges.

**Tried.** Nothing. A fix would give the delay costs the owners that `excess/owners.rs` finds, or record the order in which a lock was held.

**Expected failure.** `tests/known_issues/answers/waits-blames-unlinked-caller.py`.
