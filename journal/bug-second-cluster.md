# A wiped first server and an empty one made a second cluster (partly open)

**Found by** the project's own records, and shown on real processes by a tester of the store (a model) that had not written
the code.

**How it showed.** The first address answered 404 for confirmed traces, for good.

**Cause.** A cluster gave way to a claim only while it was on one machine.

**Fix.** It gives way while it holds no trace and no token, and its other servers follow their founder. If it holds any, the
founder answers 503 while the old cluster claims it. Probes and Raft's messages now name their cluster.

**Left.** Until the cut heals, the two are exactly a cluster's first start, and answer as one. Only a flag that every first
start had to give could close that. A first server with `--join` never founds.

**Test.** `histories::a_second_cluster_gives_way_...` in `crates/control`, which fails under the old rule.

**Cost.** None.

**Expected failure.** `tests/known_issues/cluster/second-cluster.py`.
