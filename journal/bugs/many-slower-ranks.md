# "Under 1% of it was lost", of a run that lost a sixth

**Found by** the project's own records.

**How it showed.** 80 of 256 ranks were 22% slower, within loads that spread from 6 to 12 ms. The first line denied any
loss.

**Cause.** Such ranks are an `imbalance`, which that line ignored. In a long run it could also go unlisted, since it is
priced in the first steps only but had to gain 1% of all.

**Fix.** With no fault, the first line gives what balancing would gain. An imbalance that is priced in some steps must
gain 1% of those.

**Not possible.** Naming those ranks, or putting them in `lost_ns`: a load of 9 ms that is 22% slower is the same trace
as one of 11 ms. The finding's gain includes them.

**Tried.** Large nodes do show it, since a node's ranks together scatter less. With loads of 6 to 12 ms and 31% of the nodes 22% slower, ten jobs of each shape gave
this share of the slow ranks named. A node is judged by its middle rank, and the attempt took the mean of the ranks near that one.

| Ranks, and ranks a node | 256, 4 | 256, 16 | 256, 32 | 1,024, 32 | 1,024, 64 |
|---|---|---|---|---|---|
| Middle rank | 0% | 39% | 67% | 27% | 67% |
| Mean | 0% | 29% | 67% | 71% | 91% |

The mean also named an innocent rank in 1 of those 50 jobs instead of 7. But it was worse in one shape, and called a node slow in 2 instead of 1 of 50 healthy jobs whose
loads go by place, so it was not kept. It deserves a larger trial. It does nothing for small nodes.

**Test.** `sizes::uneven_load_on_a_few_nodes_is_found_and_is_in_the_headline`.

**Outcome: fixed.** Every level of [the loss table](../loss-table.md) is in `lost_ns`, and the imbalance names the ranks that
have most. Test: `statements::ranks_that_are_slower_within_the_spread_of_the_loads_add_to_the_lost_time`.
