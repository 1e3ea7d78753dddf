# Noise in start-up makes the mean step shorter (closed)

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a mean step that fell by 3.75% under 2% jitter on one node of TraceR's stencil, whose start-up is 1.5 s and whose steps are milliseconds. The same noise in the
steps alone gave 15.8% more. The total was right.

**Cause.** Steps are timed from when the last rank leaves start-up. If one is late there, the others begin their first step, and that time is in no step. A recording of the same
timeline would be timed alike, so the timeline is right and the figure misleads.

**Fix.** A run whose mean step falls by over 1% while its total does not fall says why, and how to ask about the steps alone.

**Tried.** The stencil's two steps were timed in other ways, from the exports of 64 seeds. Each cell gives the mean change of a step, and how many seeds made it over 1% shorter.

| Steps are timed from when | 2% on one node | 2% on all | On that node, in the steps alone |
|---|---|---|---|
| The last rank leaves start-up, as now | +11%, 21 | +27%, 6 | +21%, 0 |
| The median rank does | +379%, 0 | +489%, 0 | +19%, 0 |
| The first does | +579%, 0 | +794%, 0 | +17%, 0 |
| Each rank does, and the longest counts | +578%, 0 | +790%, 0 | +17%, 0 |

The others have the right sign, but charge the steps with waiting for start-up, which is twenty times their own noise or more. They also put any imbalance of start-up
into step 1 of every recording. Leaving start-up out of a scenario by default would make the total wrong.

**Left.** No timing that is read from the timeline is right for both. It must move when start-up ends later for all, so some ranks move it, and if those have
slack in the first step, the steps get shorter. The error is at most what start-up's ranks drift apart, once in a run.

**Test.** `steps::steps_that_a_late_start_up_shortens_are_pointed_out`.

**Cost.** None.

**Outcome.** No false statement is left. A run has `start_up_ns`, and a comparison `start_up`. The table gives it wherever it changes, and the first sentence wherever it moves against the steps.
The test is `what_if::a_step_that_a_longer_start_up_makes_shorter_is_given_beside_that`.
