# `--place` trusts a bad fit on a node (open)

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
Such nodes are rare. The range would have to reach to the fit from the other start, or the note to say what it assumes.

**Expected failure.** `tests/known_issues/explanations/place-trusts-a-bad-fit.py`.
