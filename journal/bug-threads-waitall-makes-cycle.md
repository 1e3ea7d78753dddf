# Threads that wait for a receive and a synchronous send together make a cycle (open)

**Found by** a tester of [the fix for threads](bug-threads-order.md) (a model) that had not written it. 0.3.0 has it too.

**Shows as** "the trace has a cycle" for a valid MPICH job, in 5 of 5 tries. Three threads of each rank repeat a wildcard
`MPI_Irecv`, an `MPI_Issend` and one `MPI_Waitall`.

**Cause.** By reading only: the agent orders racing receives by the ends of their calls. A wait that also covers a synchronous
send ends long after its receive was matched.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/recorder/threads-waitall-makes-cycle.py`.
