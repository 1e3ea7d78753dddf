# The range of more bandwidth promised too little

**Found by** the judge, on seeds that `remedies::` had not been tuned on. The range held in 94%, under that test's own bar, so the test passed only on its own seeds.

**Cause.** What work or other calls left of a transfer lies in a call's residual, which no change of the network reaches. The low end took such time [only for one node's links](repaired-link-gains-nothing.md).

**Fix.** More bandwidth on all links has the same rule (`sim/src/model/unseen_links.rs`). The figure and the high end are as they were. These are seeds 145000000..145001499:

| At the low end, residuals | Holds, of 225 | Median width with overlapped halos | In other programs |
|---|---|---|---|
| Stay | 211 | 35% | 25% |
| Shrink as the time for a byte does | 218 | 69% | 28% |
| Shrink by eight times that share, as for a node | 221 | 81% | 30% |

On the fresh seeds 147000000..147001999, 284 of 286 hold, with median widths of 39% and 44%, and the test passes.

**Cost.** The width above. The low end's pass also scales residuals.

**Test.** `remedies::the_range_holds_the_gain_of_more_bandwidth_on_all_links` in `crates/sim`.
