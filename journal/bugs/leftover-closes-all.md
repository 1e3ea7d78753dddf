# A dead cluster's leftover closes every server of the new one

**Found by** a tester of the fixes (a model) that had not written the code. The fix of
[slurm-jobs-answer-for-each-other](slurm-jobs-answer-for-each-other.md) brought it in, and it widens
[leftover-server-stops-new-cluster](leftover-server-stops-new-cluster.md).

**How it showed.** 503 from every server of a cluster that was wiped and founded anew with the same access folder, while one machine ran
on its old data folder. The error did not say who called.

**Cause.** A server refused clients once another cluster with its secret called its address, even one that could never have a leader again.

**Fix.** A call names the caller's voters. If most of their folders now hold servers of the cluster that is called, the caller is a leftover,
and is ignored. A take-over there names other voters, so it counts again. The refusal gives the caller's address.

A second cause showed in the test: a server that had asked several addresses while it was empty followed a late reply of the
leftover, and left the cluster that it had just joined. Such a reply now counts only while it has none.

**Not taken.** Ignoring every caller without a leader would let a second cluster answer for one that has only lost its majority for a while.
So a new cluster in other folders, or in only a few of the old ones, still refuses: see
[leftover-server-stops-new-cluster](leftover-server-stops-new-cluster.md).

**Test.** `leftovers::a_new_cluster_in_most_folders_...` in `crates/control`. It failed before.

**Cost.** A greeting between peers carries up to five more addresses.
