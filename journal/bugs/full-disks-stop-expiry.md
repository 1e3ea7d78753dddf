# Runs that waited for room kept expiry from making it

This is the second half of full-disks-hang-reports.

**Found by** a tester (a model) that had not written the code.

**How it showed.** On full disks, a trace with a run never expired, so the disks stayed full.

**Cause.** Expiry waited for all of a trace's jobs, and those waited for room without end.

**Fix.** The catalogue notes the jobs whose last attempt found the disks full. Expiry does not wait for those, and removes them with the trace's other runs.

**Test.** `catalogue::events_expire_under_a_run_that_waits_for_room_and_under_no_other` in `crates/control`.

**Cost.** It holds once all servers are upgraded, since each applies the rule itself.
