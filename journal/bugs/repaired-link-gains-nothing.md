# Mending a node's slow links gained nothing

**Found by** a model that acted as a user, and had not written the code.

**Showed as** a gain of 1.5 ms, in a range 0.1 ms wide and beside the claim of 98%, from `--network node=nid0005,bandwidth=1000%`. The truth was 30.6 ms.

**Cause.** All links had one fitted cost, and the slow links' further time lay in residuals, which `--network` leaves alone. The 98% had been measured only for a slower network.

**Fixed** where the sample shows the node: it gets its own L and G, and the gain is 30.1 ms, in a range of 28.6 to 30.2. Elsewhere the ends of the range put a slow call's time into its edges.
The run's note now says how often the range holds for a slower network, a faster one and one node's mended links. See [Open costs](../open-costs.md).

**The range still missed** in one fresh program in eight, always by promising too little. Where one node of three is slow and every call waits for it, the first symptom was left whole: 0 ms, in a range of no width, for 10.8.
The misses of 139002000..139002999 had these causes, all in `sim/src/node_links.rs` and `link_change.rs`. The count is of the 299 ranges that hold.

| Cause | Change | Holds |
|---|---|---|
| | Before | 261 |
| The fit has too few crossings, or takes latency for bytes. A synchronous send's answer, and a pair's collective, did not follow the node | At the low end, all that an edge of the node took may be latency in three crossings. Those edges now follow it, and on two nodes every link does | Not measured alone |
| The fit takes bytes for latency | All of the edge may also be time for bytes | 278 |
| A call's other messages have the fitted cost, though the node's hid them | At the low end they gain as much as the node's do. At first only where the node has no costs of its own | 281, or 279 without the row above |
| The fit of the sound links is too slow | The same for every node | 284 |

The last two are two truths: the hidden links may be as slow as the node's, or sound. So that range runs from nothing to the whole gain. The median width for a node's bandwidth grew from 38% to 43% in ordinary programs, and the others hardly changed.

**Tried, and dropped.** Moving every slow call's time into its edges at the low end, even if its messages had long been there: 283. Twice the rounds for collectives: 243 of the 267 latencies of 144000000..144001499, as without.

**Fresh seeds** 144000000..144002999: 875 of 939 hold (93%). The worst kind is a node's latency in ordinary programs, with 259 of 289 (90%), so the run's note says about 90%.
Fourteen of its misses were read. Their time lies where no edge between nodes has it: in inner ranks of a reduction that have no edge, in scans and waits that are under an eighth over their cost or begin long after their causes, and in a fit on the node that took the link's time.
Some of those ranges gained nothing.

**Closed by no longer asking where the time lies.** At the low end of a node's quicker links, every call's residual gains too, and if the links were sick, so does every edge (`sim/src/model/unseen_links.rs`).
A range cannot then promise nothing while calls take time. The figure and the high end are as they were. These were tried on the 63 ranges of those seeds that missed:

| At the low end | Holds |
|---|---|
| The collectives of the node's ranks gain | 3 |
| And residuals, by eight times the links' share | 36 |
| And all edges and calls, where a latency falls by 20 us or to nothing | 53, with all 36 of latency |

Fresh seeds 145000000..145002999 then gave the counts below. The price is width, so the range says little more than that the gain is at most the calls' time.

| Mended | Before, on 144000000..144002999 | Now | Median width, of the change |
|---|---|---|---|
| A node's latency | 480 of 526 | 525 of 525 | From about 100% to 114% |
| A node's bandwidth | 395 of 413 | 389 of 393 | From 52% and 84% to 70% and 90%, in the two kinds of program |

[More bandwidth on all links](more-bandwidth-range-misses.md) now has that rule too.

**The figure is still often too low.** For a node's latency, 187 of 264 were over 10% off on 145000000..145001499, so `run` prints only the range for that.
[Switches are now fitted to their own flights](switches-use-one-fit.md), in a changed graph. A node could be too, but a changed graph needs a survey, cannot simulate only what differs, and shares no loss table, so a plain what-if would get slower. It was not built.
With a topology, `--network switch=` for the node's leaf gives the better figure, since the leaf's sound links have little to lose.

**Tests.** `remedies::` and `twins::mending_the_node_that_every_call_waits_for_may_gain_all_or_nothing` in `crates/sim`.
