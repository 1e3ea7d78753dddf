# `why` led with a slow rank that had slack

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a rank that turned slow 7 ms behind a slower one, as the first cause. 0.5.0 was right.

**Cause.** A rank that had turned slow came first, on the path or not.

**Fix.** The path must run through its extra time.

**Test.** `questions::a_rank_that_turns_slow_behind_a_slower_one_does_not_lead`.

**Cost.** None that was measured.
