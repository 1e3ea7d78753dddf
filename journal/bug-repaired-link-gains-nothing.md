# Mending a node's slow links gained nothing

**Found by** a model that acted as a user, and had not written the code.

**Showed as** a gain of 1.5 ms, in a range 0.1 ms wide and beside the claim of 98%, from `--network node=nid0005,bandwidth=1000%`. The truth was 30.6 ms.

**Cause.** All links had one fitted cost, and the slow links' further time lay in residuals, which `--network` leaves alone. The 98% had been measured only for a slower network.

**Fixed** where the sample shows the node: it gets its own L and G, and the gain is 30.1 ms, in a range of 28.6 to 30.2. Elsewhere the ends of the range put a slow call's time into its edges.
The run's note now says how often the range holds for a slower network, a faster one and one node's mended links. See [Open costs](open-costs.md).

**Still open.** The range of a mended node still misses in one fresh program in eight, always by promising too little. The figure is mostly off where the node's latency is mended.
Seed 139002149's range ends at 42% of the true gain. Where one node of three is slow and every call waits for it, the first symptom is left whole: 0 ms, in a range of no width, for 10.8.
In tables of 2, 4, 32 and 64 nodes with the same fault, the range held. No call shows a sound link there, so the fit probably takes the slow node's costs for all links'.

**Tests.** `remedies::` in `crates/sim`. The expected failures are `remedies::the_range_holds_the_gain_of_a_nodes_mended_latency` and `tests/known_issues/explanations/repaired-link-gains-nothing.py`.
