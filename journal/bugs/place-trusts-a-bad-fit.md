# `--place` trusts a bad fit on a node (open)

**Found by** the judge: `ripplecast-judge changes BINARY 146000428..146000428` has a placement that changes nothing. It is said to cost 973%, in a range of 846 to 1,106%.

**Cause.** One wait ends 50 KB on a node and 1 MB between nodes. The fit gives its time to the first, and so has 17 ns a byte on a node and 0.11 between nodes.
Each message that the placement moves onto a node then pays that.

**Expected failure.** `tests/known_issues/explanations/place-trusts-a-bad-fit.py`.

**Proposed.** [A patch](../paths/merge-and-place-prices.patch), which passes clippy and has never been run, takes the bandwidth between nodes for a fit on a node that is slower than it and than 1 GB/s, and keeps the fit in the range.
