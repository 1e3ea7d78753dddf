# A call that changes nothing breaks a polling loop

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**How it shows.** A loop that tests for a message also makes a call that changes nothing. If the sender stalls for 300 ms, `why` finds "no single origin", and removing the stall gives nothing back. There is no warning.

**Cause.** Any call but compute and those that depend on no other rank gave the loop up.

**Fixed** for waits that end nothing, as on a null request: they may lie in a pause. `a_spin_survives_waits_for_nothing` in `crates/graph` shows it. The cost was not timed.

The recorder [keeps such waits in the run of polls](bug-test-of-inactive-request-breaks-polls.md), so they hide no hang.

**Open** for a probe that finds, in each turn, a message that is left for later, and for a receive that is posted and cancelled in each turn.
Those calls open halves, which are numbered before loops are merged and stay in their own batch, while a held loop outlives batches. They would have to be dropped before that, and nothing was built.

Recording a repeated find as an empty poll [was tried and undone](bug-work-beside-found-probe-is-waiting.md). Such loops also hide a hang.

**Expected failure.** `tests/known_issues/explanations/idle-call-breaks-polling-loop.py`.
