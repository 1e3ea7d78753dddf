# On two ranks, one's fault hid a smaller one on the other

**Found by** a tester of the answers (a model) that had not written the code, as a lead. The model that mended it then compared random jobs with 0.3.0, which is right. It was in no release.

**How it showed.** Rank 0 is twice as slow for 35 of 120 steps, and later rank 1 is 25% slower for 30. The second had no finding and no stalls.

**Cause.** [Work counts as moved](rebalanced-job-stalls-by-size.md) if a rank gets lighter beside what all have in common. That was the upper quartile of the ranks' changes, which of two is the lower one. So the healthy rank seemed to have given up work.

**Fix.** Of two, it is the upper one. Of 100 random jobs with two faults on 2 to 4 ranks, 29 had a fault that was neither a finding nor among the first ten stalls. Now 12 have, as in 0.3.0.

**Test.** `moving::a_fault_on_one_of_two_ranks_hides_no_smaller_one_on_the_other`.

**Cost.** None is known.
