# `diff` took a slow node's first step for scatter

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "65% more", mostly because compute "varied more", where one node was 30% slower.

**Cause.** The step lost only the median rank's part of a long first step, and each rank's sum its own.

**Fix.** The step loses the slowest rank's part.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** Not measured. It adds at most a pass over the summaries.
