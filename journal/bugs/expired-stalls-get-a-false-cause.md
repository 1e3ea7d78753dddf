# After expiry, `diff` gave half of two stalls to a false cause

**Found by** a tester (a model) that had not written the code.

**How it showed.** Two ranks stalled in different steps, for 30 ms a step in all, and `diff` said so. Once the trace had expired it gave them 15 ms, and 14.62 ms to "42 ranks made 5.0% fewer calls in output". The other job is the same program with more steps.

**Cause.** Without events there is no replay, and a finding's price was then that of one rank. A small change in a count of calls took what was left. Why the counts differ, 19 against 20, was not traced.

**Fix.** Each step counts with its longest delay, up to what the step took beyond the median one. The stalls get 29.58 ms. On 60 of the judge's pairs, with either run or both expired, no cause's price changed.

**Cost.** One pass over the summary's delays.

**Test.** `expired::stalls_of_several_ranks_add_up_only_in_different_steps` in `crates/diff`.
