# Paraver's polls and untraced time became compute

**Found by** testers of the connectors (models) that had not written the code, with made-up files after Extrae's source.

**Showed as** a stall with "no single origin" when the others polled for it, and as a stall of most ranks where tracing had only been switched off.

**Cause.** Extrae writes no call for a failed test or probe, nor while tracing is off or in its burst mode. The reader dropped the events that say so, uncounted, and took every gap for compute.

**Fix.** A loop's count and time become a failed poll before the call that succeeds. The trace has only sums, so the whole loop is polling only if most of it was inside MPI and its mean pause is under 10 us.
Otherwise its pauses stay work, and the health report warns of them. Time with no record of calls is a call that is not modelled. Every event that is not read is counted.

**Rejected.** Spreading the polls evenly, for the graph's own rule on pauses. One poll, 200 ms of work and a tight loop have the same sums, and the work would be lost.

**Tests.** `extrae::failed_polls_are_polling_...` and `extrae::time_in_which_no_call_is_recorded_is_no_compute`.

**Cost.** One more row for each loop. A stored trace keeps its old reading until it is imported again.
