# `--place` trusts a bad fit on a node (open)

**Found by** the judge: `ripplecast-judge changes BINARY 146000428..146000428` has a placement that changes nothing. It was said to cost 973%, in a range of 846 to 1,106%.

**Cause.** One wait ends 50 KB on a node and 1 MB between nodes. The fit gives its time to the first, and so has 17 ns a byte on a node and 0.11 between nodes.
Each message that the placement moves onto a node then paid that.

**Expected failure.** `tests/known_issues/explanations/place-trusts-a-bad-fit.py`.

**Mended in part.** A fit on a node that is slower than the one between nodes, and than 1 GB/s, now gives way to that one. A note says so, and the range reaches to the fit.
The placement is now said to cost 6.3%, in 0.12 to 1,106%, so the range still just misses. The fit itself is as it was. The test is `changes::a_placement_doubts_a_fit_that_is_far_slower_on_a_node`.
