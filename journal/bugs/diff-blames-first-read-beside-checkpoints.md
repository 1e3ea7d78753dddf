# `diff` blamed one rank's first read beside checkpoints

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "82% more" for clean runs of 400 and 40 steps.

**Cause.** [Long steps](diff-blames-first-read-and-last-write.md) did not count if like ones recurred, in whatever region.

**Fix.** They count if the rank has as many delays in both runs.

**Test.** `like_work::a_long_step_is_spread_by_what_it_took_however_its_work_lies`.

**Cost.** None that was measured.
