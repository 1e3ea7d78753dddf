# One rebalancing hid a later slow rank

**Found by** a tester of [the fix of rebalanced jobs](rebalanced-job-stalls-by-size.md) (a model) that had not written it. 0.3.0 names the rank.

**How it showed.** No stall, and an `imbalance` on other ranks, for a rank that is 40% slower for 500 steps and costs 5% of the run. The job's loads
had been 5 to 15 ms in its first third.

**Cause.** `Survey::norms` takes one size of the loads' movement for the whole run, and `mark_moved` took every smaller slow-down for
such a movement, also one rank's alone while no peer moves.

**Fix.** `excess/deals.rs` sounds the loads of such ranks in up to 256 places of the run. A stretch is moved work only if other ranks get lighter where it begins and
where it ends, and a single step's overrun only if the steps beside it have it too.

**Failed attempts.** Asking for one peer that gives up a quarter as much called a rank slow whose work had gone to ten others, so the peers are summed. Soundings of an even
number of steps took each rank's lower level at a deal, and hid it.

**Test.** `sizes::one_rebalancing_hides_no_later_fault_that_is_smaller`: a rank, a node, ten steps and one step, in one to six epochs.

**Cost.** Up to about a million more numbers in a group's pages, only where loads move. Speed was not measured. A fault that begins and ends
with deals, and is smaller than they are, still counts as `imbalance`.
