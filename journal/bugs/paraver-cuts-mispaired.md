# A cut Paraver trace paired the wrong collectives

**Found by** testers of the connectors (models) that had not written the code, with made-up files after Extrae's source.

**Showed as** a gain of 3 ms for 66, when each reduce was linked to the one a step before, and as a refusal for a cycle.

**Cause.** Each rank's collectives were numbered from its first. Only ranks that were inside one as the first early end was read were put right.

**Fix.** If a trace lacks its start, each member is lined up with one other by the times of its first calls (`paraver/line_up.rs`). Functions and roots must agree, no call may end before one that it waits for begins,
and of the shifts that remain the nearest counts. A member that was never in a collective together with the other is counted in the health report. If one draws away, the communicator is not linked at all.
The same is done after each stretch with tracing off.

**Tests.** `extrae::wherever_a_trace_is_cut_...`, on 300 cuts, and `extrae::a_member_that_draws_away_...`.

**Cost.** The times of up to 1,024 calls are kept for each member, and fewer in large communicators.
