# `diff` blamed a last write that grows with the run

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "14.3% more" for runs of 100 and 400 steps that wrote 10 ms for each step at the end. 0.5.0 was right.

**Cause.** Long last steps of any sizes counted as [happening once](diff-has-wrong-sign.md).

**Fix.** If the lengths go more with the numbers of steps than not, [only their fixed part](diff-calls-slower-restart-quicker.md) is spread.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** Not measured. It adds at most a pass over the summaries.
