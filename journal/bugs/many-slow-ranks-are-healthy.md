# A step that most ranks held up was healthy

**Found by** a tester (a model). In `generate coupled --ranks 96`, ranks 8..43 compute 30% longer throughout, which costs 23%. `why` called step 12 healthy, though `diagnose` had a finding.

**Cause.** They are most of their peers, and so are their own reference.

**Closed** in the second way: the other ranks may have less work. The verdict is `imbalance`, and its [doubt](../denials.md) has the ranks, the time and both readings.

**Tests.** `doubts::a_slow_majority_within_a_heavier_model_is_named`, and the twins in `doubts::a_step_that_most_ranks_hold_up_is_not_healthy`.
