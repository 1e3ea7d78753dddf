# A node that turned slow is blamed for earlier steps (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. A node that was slow from step 61 of 700 was slow "throughout", and `why --step 10` blamed it.

**Cause.** A fault in over seven eighths of the steps becomes a level, which had no steps.

**Fix.** The level's lulls at either end of the run give its steps. `diagnose` states and mends those, and `why` names the rank only within them (`slow_steps`).

**Test.** `denials::a_rank_that_turns_slow_early_is_not_slow_throughout`.

**Cost.** Not measured. One pass over the steps of each slow rank that has lulls.
