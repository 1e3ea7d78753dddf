# `diff` called a longer restart file quicker (partly open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "6.6% less" for 5.6 s after 120 steps against 5.0 s after 100. A history with a header of 200 ms still failed the gate.

**Cause.** A last write either [grew with the run](bug-diff-blames-output-that-grows-with-run.md) as a whole, or not at all.

**Fix.** It may have a fixed part too. Such a history and a slower file give the same traces, so there is no finding, and a note gives both lengths and both readings.

**Test.** `like_work::a_last_write_that_may_grow_with_the_run_gets_both_readings`.

**Cost.** `--max-slowdown` passes such a pair.

**Still open.** A second reader (a model) rejected this as a closure. Both readings are given only if the write grew by about half as much as the steps, and only in the very last step.
The answer's "No cause makes 1% of a difference" is then false of the slower file. `tests/known_issues/explanations/diff-calls-slower-restart-quicker.header.py` shows the first.
