# `diff` did not name a barrier that changes when ranks poll (fixed)

**Found by** [the judge](../diff-common-steps.md#the-judge), in pair 139000016.

**Showed as** "calls and transfers in halo took 69% less on rank 7", at -2.2% of a step. The true cause is an added barrier, at -1.9%. The times are as measured, and a note says that no flight is proven slower and that the ranks' order may have changed.

**Cause.** Calls with no slower flight give their price only to a larger change of work. The barrier's own time is 16 us and its waiting 63 us, but it moves rank 7 against the pauses between its polls, which gains 221 us.
No replay drops a barrier's edges or moves a poll, so nothing shows that the one follows from the other.

**Fix.** "Work that moves by some time uncovers no more than that time" does not hold where ranks poll: any shift can gain or lose a whole pause.
So polled calls that changed with no slower flight, beside calls that wait and that only one run has, are a finding of those calls (`reordered_by` in `diff/src/uncovered.rs`).
It keeps the times that were measured in the polled region, and a note says that other changes may have moved the ranks too.

**Not built:** adding the price to the barrier's own finding. That would say that the barrier took 16 us more, beside a price of 221 us less.

**Tests.** `order::polls_that_oversleep_less_behind_a_barrier_are_its_price`. None of the 300 fresh pairs from 144000000 has such a finding, so their marks are as before.
