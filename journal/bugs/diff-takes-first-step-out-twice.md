# `diff` took a long first step out twice

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "4.3% less" for a shorter run whose work was all 10% slower. Half of its ranks began with 3 s in one region, and the others in another. 0.5.0 failed the gate rightly.

**Cause.** [Spreading what happens once](diff-has-wrong-sign.md) added up regions that ran side by side.

**Fix.** No step loses more than its share of what it took over the median step.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** Not measured. It adds at most a pass over the summaries.
