# An error handler that never returned left its rank in the call

**Found by** a tester (a model) that had not written the code. **Both are fixed.**

| How it showed | Cause | Fix | Test, in `record` |
|---|---|---|---|
| A rank jumped out of a handler and hung in its own code. It had "been in MPI_Send", and no rank was named | The library learns of a jump only at the next call | The agent samples a main thread whose call has lasted 0.5 s. If its whole stack has no frame of the recorder's, it is outside MPI | `a_rank_that_has_jumped_out_of_a_call_is_no_longer_in_it` |
| A handler called `exit`, with `MPI_Finalize` in `atexit`. The job "did not reach MPI_Finalize" | `MPI_Finalize` within another call was only passed on | If plain calls lead to it, the outer call has failed and the recording ends there. A signal's handler is left alone, so that a hung job keeps its report | `a_job_that_ends_within_an_error_handler_is_whole` |

**Cost.** One sample of a long call each time that its age doubles.

**Limits.** The first needs a host that allows samples, and a stack that can be unwound to its end.
