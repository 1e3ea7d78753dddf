# A call in a signal's handler hung the recorded job

**Found by** a tester of recent fixes (a model) that had not written the code. No release has it.

**Showed as** a job that never ended under either MPI, whose timer's handler called `MPI_Test`.

**Cause.** The handler's call was taken for a callback's, and took the lock that the interrupted code held.

**Fix.** [Recording the calls in callbacks](callback-calls-are-dropped.md) was undone.

**Test.** `record::callbacks::a_signals_handler_may_make_a_call_within_another`. Counting such a call takes no lock.
