# A fault on half of the ranks passed for loads that move

**Found by** a tester of [the fix of rebalanced jobs](rebalanced-job-stalls-by-size.md) (a model) that had not written it. That fix caused it, and no release has it.

**How it showed.** Each of two nodes took twice as long for 120 of 600 steps. There were no stalls, and `lost_ns` was 0.

**Cause.** Where all work grows, a rank that grows less than the middle one counts as lighter. With half of the ranks slow, the middle one was slow too.

**Fix.** Three quarters of the ranks must have grown for that.

**Test.** `sizes::a_fault_on_half_of_the_ranks_makes_the_others_no_lighter`.

**Cost.** The random jobs with moving loads score as before.
