# Threads that wait for a receive and a synchronous send together made a cycle

**Found by** a tester of [the fix for threads](threads-order.md) (a model) that had not written it. 0.3.0 had it too.

**It showed as** "the trace has a cycle" for a valid MPICH job, in 5 of 5 tries. Three threads of each rank repeat a wildcard
`MPI_Irecv`, an `MPI_Issend` and one `MPI_Waitall`.

**Cause.** By reading: of two wildcard receives that raced, the first to end takes the earlier post. The other may then be posted after the
synchronous send that it really matched has ended, and the graph held that to be impossible.

**Fix.** That of [synchronous sends](threads-order.md): the edge is dropped and counted.

**A second bug** showed in 1 of 20 such jobs, as a rank that was "cut off". Before any calls had overlapped, a wait for a receive ended another
thread's send that had had the same handle, and the receive got that send's empty status. A handle is now known to be unshared if any of its requests is a receive.

**Tests.** `record::threads::synchronous_sends_that_race_make_no_cycle` in `crates/cli`, and
`races::a_receive_that_is_given_a_sends_handle_keeps_its_own_status` in `crates/agent`.

**Cost.** In such a trace, a synchronous send no longer shifts a call to make up for a clock's error.
