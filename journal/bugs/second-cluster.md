# A wiped first server and an empty one made a second cluster (closed)

**Found by** the project's own records, and shown on real processes by a tester of the store (a model) that had not written
the code.

**How it showed.** The first address answered 404 for confirmed traces, for good.

**Cause.** A cluster gave way to a claim only while it was on one machine.

**Fix.** It gives way while it holds no trace and no token, and its other servers follow their founder. If it holds any, the
founder answers 503 while the old cluster claims it. Probes and Raft's messages now name their cluster.

**Left, and why no server can close it.** Until the cut heals, each of the two has an empty disk, the command line of a first start,
and has heard only from the other. That is all that the two servers of a first start have, and those must answer. Waiting longer
does not help, since a cut has no bound. Only a flag that every first start had to give could tell them apart, and that would stop
every script that follows the manual of 0.3.0. A first server with `--join` never founds.

**Test.** `histories::a_second_cluster_gives_way_...` in `crates/control`, which fails under the old rule.

**Cost.** None.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. `serve` founds nothing.
The test is `a_wiped_first_server_that_is_cut_off_founds_nothing_...` in `crates/control`.
