# Zoomed timelines were refused for memory

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** "needs 147 MiB" for a reply of 433 kB. 0.5.0 answered.

**Cause.** The guess ignored the span, and was taken for a need.

**Fix.** It is at most 64 MiB.

**Test.** `capacity::no_question_is_refused_for_regions_that_are_rare_or_bars_that_it_does_not_draw`.

**Cost.** The largest such reply can take more than was reserved.
