# A callback's call unlinked the wait that ran it

**Found by** a tester (a model) that had not written the code. It came with [recording calls in callbacks](callback-calls-are-dropped.md).

**It showed** where a generalized request's callback, or a reduction's function, communicates within a call that waits for another rank. In both jobs that were tried, trimming a stall of 400 ms gave 0 ns,
where 0.6.0 gave 397 ms. The health report and the prediction named the outer call as not modelled. `why` and `diagnose` still named and priced the stall, by the times.

Attributes' callbacks and error handlers did not show it, in C or under mpi4py. MPI forbids communication in a reduction's function.

**Cause.** The outer call is cut at the callback's call. What it had waited for by then is not known, and a wrong guess could close a cycle.

**Fixed.** The piece before the callback is a marked wait or test (`Part::BEFORE_CALLBACK`), which ends no request. The build gives it an edge as it does any call that is far over its cost (`window/held.rs`),
from the partner of any request that is open then. Such an edge starts before the piece ends, so it closes no cycle. A marked test also ends its polling loop. A long piece with no such partner is an unlinked wait in the health report.

| Option | Result |
|---|---|
| Join the ends of a callback that posts nothing to the outer call's | Not built. It leaves callbacks that send or meet |
| End the outer call's requests before the callback | Not built. MPI does not promise that they have ended, and a wrong guess passes for a wrong clock |
| Ask MPI for each request's status within the callback | Not built. That runs generalized requests' callbacks again, and drives the library |
| **Let the build decide by the times** | Chosen |

**Limit.** Recordings that were made before have no mark. A wait of under 50 us gets no edge before the callback, and the rest of the call has its edges in any case.

**Tests.** `record::callbacks::a_wait_keeps_its_cause_...` in `crates/cli` has real jobs under both MPIs, whose callback waits or meets within a wait for a message, a wait for a collective, or a loop of tests.
`ends::a_call_waits_before_its_callback_only_for_a_message_that_had_come_by_then` in `crates/graph` has the rows, in any windows.
