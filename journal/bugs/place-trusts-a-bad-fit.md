# `--place` trusts a bad fit on a node

**Found by** the judge: `ripplecast-judge changes BINARY 146000428..146000428` has a placement that changes nothing. It was said to cost 973%, in a range of 846 to 1,106%.

**Cause.** One wait ends 50 KB on a node and 1 MB between nodes. The fit gave its time to the first, and so had 17 ns a byte on a node and 0.11 between nodes, where the truth is 0.8.
It had found the true costs too, from its other start, but their error was 0.28 against 0.05. The job's small synchronous sends came before their receives, and ended one latency after the post.
The fit charged their bytes to that time, so any true bandwidth seemed far too slow.

**What failed.** A placement used to replace such a fit by the one between nodes, which was as wrong. It said 6.3%, in 0.12 to 1,106%. That rule is gone.

**Fix.** In the fit, the answer to a small synchronous send has no bytes. Since other errors of the model could mislead it likewise, a fit that is far slower on a node must also follow from
a third start, which gives the time of all mixed waits to the messages between nodes. The two changes were not measured apart.

The fit now has 6.98 us and 0.8015 ns a byte between nodes, and says that the trace does not show the costs on a node. The edge of such an answer is still priced with its bytes, as far as the trace allows.

**Test.** `changes::a_wait_for_both_paths_is_not_charged_to_the_one_on_a_node` in `crates/cli`.

**Reopened** by a second reader (a model), with a ring of 16 ranks whose messages on a node really are the slower ones. Without a collective, all 32 placements were right: with 2 or 4 ranks a node, and with equal or varied sizes.
With two ranks a node, equal sizes and an allreduce in each step, every wait ends one message on each path, and two machines give nearly the same rows. The reply says to go by the range, which is true of only one.

| On a node | Between nodes | `order=cyclic` really | Predicted | Before the fix |
|---|---|---|---|---|
| 0.3 us, 0.1 ns a byte | 1.5 us, 3 ns a byte | +0.1% | +0.1%, in 0 to +44% | The same |
| 0.5 us, 3 ns a byte | 1.5 us, 0.1 ns a byte | -17% | +1%, in 0 to +42% | The same |

A node with 15 us of latency was right before the fix and is missed likewise now, but that table's allreduce is quicker than its latency allows.

**Closed by two truths.** Where each path's costs explain the calls as well on the other path, and no flight on a node was quicker than that allows, the swapped network is a rival.
At the ends of a placement, every edge of a call that has both paths is priced under it, whether it moves or not. The ring's range is now 12.0 to 22.0 ms, for a true 12.8 on the slow node. The figure still takes the network for the slower path.
Keeping the fit from the other start was not enough to try: a message on a node gives no point beside one between nodes that explains the wait, so no start reaches that fit.

The opposite mistake turned up beside [a slow switch](switches-use-one-fit.md): the fit gave a slow link's 300 us to the messages on a node. A fit that is slower on a node now falls if a tenth of the flights there took under half of it.

**Tests.** `paths::` in `crates/cli`.
