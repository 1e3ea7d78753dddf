# A fault that lasts just one deal can pass for moved work

**Found by** a tester of the answers (a model) that had not written the code, when it checked a fix of [rebalanced-job-stalls-by-size](rebalanced-job-stalls-by-size.md), which caused it. No release up to 0.3.0 has it.

**How it shows.** Loads of 16 ranks are dealt out every 30 steps. In one deal the total is 6% less, and one rank is twice as slow. `diagnose` finds no fault.

**Cause.** `was_dealt` excuses a stretch of any size if most loads change at its ends, and their sum does not.

**Left.** The trace is that of a real deal which gives one rank far more, so undoing the rule names that rank wrongly. The rule was kept, since such deals keep the total
by design, and a fault does so only by chance. No change was tried.

**Outcome: fixed.** Nothing is excused in [the loss table](../loss-table.md). Test:
`statements::a_rank_that_is_twice_as_slow_for_one_deal_is_named_though_the_total_fell`.
