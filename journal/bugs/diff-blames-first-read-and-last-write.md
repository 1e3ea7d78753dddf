# `diff` blamed one rank's first read and last write

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "207% more" for a clean run of 40 steps against one of 400.

**Cause.** Only a rank's single delay in a region counted as happening once.

**Fix.** So do several, if both runs have that many long steps at the same places, and the largest lies in one of them.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** Not measured. It adds at most a pass over the summaries.
