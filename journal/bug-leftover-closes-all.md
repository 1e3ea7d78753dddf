# A dead cluster's leftover closes every server of the new one (open)

**Found by** a tester of the fixes (a model) that had not written the code. The fix of
[slurm-jobs-answer-for-each-other](bug-slurm-jobs-answer-for-each-other.md) brought it in, and it widens
[leftover-server-stops-new-cluster](bug-leftover-server-stops-new-cluster.md).

**Shows as** 503 from every server of a cluster that was wiped and founded anew with the same access folder, while one machine runs
on its old data folder. The error does not say who calls. 0.3.0 goes on. Nothing is lost.

**Cause.** A server refuses clients once another cluster with its secret calls its address, whether or not that cluster has a leader.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/cluster/leftover-closes-all.py`.
