# Noise in start-up makes the mean step shorter (partly open)

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a mean step that fell by 3.75% under 2% jitter on one node of TraceR's stencil, whose start-up is 1.5 s and whose steps are milliseconds. The same noise in the
steps alone gave 15.8% more. The total was right.

**Cause.** Steps are timed from when the last rank leaves start-up. If one is late there, the others begin their first step, and that time is in no step. A recording of the same
timeline would be timed alike, so the timeline is right and the figure misleads.

**Fix.** A run whose mean step falls by over 1% while its total does not fall says why, and how to ask about the steps alone.

**Not taken.** Timing from the first rank to leave start-up would put any imbalance of start-up into step 1, as a stall, in every recording. Leaving start-up out of a
scenario by default would make the total wrong.

**Test.** `steps::steps_that_a_late_start_up_shortens_are_pointed_out`.

**Cost.** None.

**Expected failure.** `tests/known_issues/answers/jitter-shortens-steps.py`.
