# `--place order=best` can be slower than the recording (open)

**Found by** a tester (a model) that had not written the code. A pencil decomposition has large all-to-alls in its columns, and each column has a node. The "best" order breaks them up, and its own prediction is 31% slower than the recording. With a row on each node, `order=cyclic` gains 22%, and `best` and `advise` find nothing. The predicted times themselves are not in doubt.

**Cause.** `sim/src/reshape/search.rs` counts only messages and collectives of two members.

**No fix has been tried yet.** The likeliest counts the bytes of larger collectives too, and keeps the recorded order where that is better.

**Expected failure.** `best-order-is-worse` in `tests/known_issues`.
