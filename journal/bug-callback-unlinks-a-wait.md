# A callback's call unlinks the wait that runs it

**Found by** a tester (a model) that had not written the code. **It is open,** and came with [recording calls in callbacks](bug-callback-calls-are-dropped.md).

**It shows** where a generalized request's callback, or a reduction's function, communicates within a call that waits for another rank. In both jobs that were tried, trimming a stall of 400 ms gives 0 ns,
where 0.6.0 gave 397 ms. The health report and the prediction name the outer call as not modelled. `why` and `diagnose` still name and price the stall, by the times.

Attributes' callbacks and error handlers did not show it, in C or under mpi4py. MPI forbids communication in a reduction's function.

**Cause.** The outer call is cut at the callback's call. What it had waited for by then is not known, and a wrong guess could close a cycle.

**Not tried.** A callback that only ends requests posts nothing, so its ends could join the outer call's own, in one event.

**Test.** The expected failure is `cluster/callback-unlinks-a-wait.py`.
