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
