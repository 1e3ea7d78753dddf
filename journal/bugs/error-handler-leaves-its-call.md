# An error handler that never returns leaves its rank in the call (partly open)

**Found by** a tester (a model) that had not written the code. A rank jumped out of a handler and hung in its own code. It had "been in MPI_Send", and no rank was named.

**Cause.** The library learns of a jump only at the thread's next call.

**Fix.** The agent samples a main thread whose call has lasted 0.5 s. If its whole stack has no frame of the recorder's, it is outside MPI.

**A failed attempt.** Knowing the recorder by its file's name hid every deadlock once that file was renamed, as NFS does. It now goes by its symbols.

**Cost.** One sample of a long call each time that its age doubles.

**Limits.** It needs a host that allows samples, a stack that can be unwound to its end, and no other thread that goes on calling MPI.

**Test.** `record::hangs::a_rank_that_has_jumped_out_of_a_call_is_no_longer_in_it`.

## Open: a handler that ends the program

`MPI_Finalize` within another call is only passed on, so `record` says that the rank "did not reach MPI_Finalize", and needs `--partial`.
Ending the recording there was tried and undone. A rank that gave up in mid-job then counted as whole, and `--partial` no longer cut the trace to the steps that all had finished.

**Expected failure.** `tests/known_issues/cluster/error-handler-leaves-its-call.py`.
