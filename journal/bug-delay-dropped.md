# `--delay` did nothing on a rank whose work is a gap

**Partly open.**

**Found by** a tester of runs (a model) that had not written the code.

**It showed** as 1 ms more for 301, on a table in which one rank has no compute rows.

**Cause.** Whether a delay goes into a block or a gap was decided once for the whole trace.

**Fix.** The survey notes each rank's regions with compute blocks, and its steps with none. Ranks that are alike share one list in the plan. Looking ahead in the tile instead
would have made the result depend on where windows end.

One case is left. A rank may have blocks in the selected regions in other steps, and in this step only elsewhere. It is then not delayed. To tell that would take a list for each rank and step.

**Test.** `composition::a_delay_goes_into_a_gap_on_a_rank_or_in_a_step_that_has_no_compute_block`, in `crates/sim`.

**Cost.** A number for each rank in the plan.

**Expected failure.** `tests/known_issues/answers/delay-dropped.py`, for the case that is left.
