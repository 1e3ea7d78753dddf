# A new cluster gave itself up for a dead one's leftover (closed)

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[second-cluster](second-cluster.md) had brought it in.

**How it showed.** Two machines were emptied and started with `--new-cluster`, and the third later started on its old folder. The two
joined its cluster, which could never have a majority, and answered 503 even after it was stopped.

**Cause.** An unused cluster gave way to any claim.

**Fix.** A cluster of several machines whose founder runs with `--new-cluster` gives way only to a server that a majority has let
in since it started. And one that is in the emptied folders of most of the caller's voters goes on answering, as in
[leftover-closes-all](leftover-closes-all.md).

**Left, and why no server can close it.** If the new cluster has at most half of those folders, the caller's other voters may only be
down. It is then exactly the [second cluster](second-cluster.md) of a wiped server, whose clients would get wrong answers. So it refuses
them until 10 s after the leftover is stopped. Without `--new-cluster` an unused cluster gives way, since its servers may only have started
before their disks were mounted.

**Test.** `histories::a_cluster_that_was_founded_anew_...` and `leftovers::a_new_cluster_in_most_folders_...` in `crates/control`. Both failed
before. `leftovers::a_second_cluster_says_nothing_...` shows the refusal that has to stay.

**Cost.** If most voters lose their disks at once, and found a cluster that gets a trace before the rest call, that one answers.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. Clusters with different ids ignore each other.
The test is `founding::a_new_cluster_and_the_leftover_...` in `crates/control`.
