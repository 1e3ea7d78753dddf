# A new cluster gave itself up for a dead one's leftover (partly open)

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[second-cluster](bug-second-cluster.md) had brought it in.

**How it showed.** Two machines were emptied and started with `--new-cluster`, and the third later started on its old folder. The two
joined its cluster, which could never have a majority, and answered 503 even after it was stopped.

**Cause.** An unused cluster gave way to any claim.

**Fix, in part.** A cluster of several machines whose founder runs with `--new-cluster` gives way only to a server that a majority has let
in since it started. The refusal now says to stop an unwanted first cluster.

**Left.** While the leftover runs, and for 10 s more, servers at the addresses that it calls answer 503. They cannot tell it from the survivor
of a cluster whose clients would get wrong answers from them. Without `--new-cluster` an unused cluster still gives way.

**Test.** `histories::a_cluster_that_was_founded_anew_...` in `crates/control`. It failed before.

**Cost.** None measured.

**Expected failure.** `tests/known_issues/cluster/leftover-server-stops-new-cluster.py`.
