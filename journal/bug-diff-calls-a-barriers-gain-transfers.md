# `diff` does not name a barrier that changes when ranks poll

**Found by** [the judge](diff-common-steps.md#the-judge), in pair 139000016.

**Shows as** "calls and transfers in halo took 69% less on rank 7", at -2.2% of a step. The true cause is an added barrier, at -1.9%. The times are as measured, and a note says that no flight is proven slower and that the ranks' order may have changed.

**Cause.** Calls with no slower flight give their price only to a larger change of work. The barrier's own time is 16 us and its waiting 63 us, but it moves rank 7 against the pauses between its polls, which gains 221 us.
No replay drops a barrier's edges or moves a poll, so nothing shows that the one follows from the other.

**Open.** The expected failure is `order::polls_that_oversleep_less_behind_a_barrier_are_its_price` in `crates/diff`.
