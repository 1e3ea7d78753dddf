# A hang was counted again as the work of a monitor

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** in a job without marks that worked for 2.3 s, and was killed after 16 s of deadlock. "Before that", the others were said to wait for the rank that sent a heartbeat.

**Cause.** Found steps are all whole, so the ranks that hung seemed to have left their loop. Such ranks do not end the steps of others, so the monitor kept all of its own.

**Fix.** `end_at_standstill` in `graph/src/killed.rs`: if most ranks with found steps stood for their last 2 s or more, the trace ends no later than when the last of them came to stand.

**Test.** `record::hangs::what_a_monitor_does_during_a_hang_is_left_out_of_a_job_without_marks`, in `crates/cli`.

**Cost.** If most ranks of a killed job without marks had truly finished and waited for the rest, the later steps of the rest are left out too.
If half or more went on beside a hang, their steps are still kept. No survey was added.
