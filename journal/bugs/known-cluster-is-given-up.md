# A client turned to another cluster while its own restarted

**Found by** a tester of the web view (a model) that had not written the code, in the fix of [slurm-jobs-answer-for-each-other](slurm-jobs-answer-for-each-other.md).

**How it showed.** `ui` listed a drained server's address, which a second cluster had. After one restart of its own server it showed the other's traces for good.

**Cause.** A known cluster was replaced whenever its addresses were silent for 1 s.

**Fix.** It is replaced only if every address leads to the new one.

**Test.** `clusters::keeps_to_its_cluster_...` in `crates/api`.

**Cost.** If a cluster is founded anew and one of its old addresses stays silent, a client that runs on must be restarted.
