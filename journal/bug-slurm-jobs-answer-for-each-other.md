# One Slurm job's commands reached another's cluster (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A node failed and went to the same user's next job. That address in the first job's URL then answered,
stored and deleted for the second.

**Cause.** The manual's script gave all jobs one secret and one port, and no call names its cluster.

**Fix.** The script gives each job an access folder of its own. And where two clusters do share a secret, the first keeps
calling the addresses that it has lost, for 14 days. A server that gets such a call refuses clients with 503, so they go on
to the next address.

**Left.** With a shared secret, the server answers for up to a second before the first call reaches it, and whenever the
first cluster cannot call it. Addresses of drained servers are not watched.

**Why the server cannot close it.** With one secret, the first job's call is byte for byte a call of the second job's own client, so a server
answers both or refuses both. Watching drained addresses too would refuse both, and so close for 14 days any cluster that is made of
another's drained machines. Not tried: a client could send its whole list of addresses, so that only those which name the other cluster are refused.

**Test.** `histories::a_server_at_an_address_that_another_cluster_lost_...` in `crates/control`.

**Cost.** The leader calls up to 64 addresses once a second. The second cluster's server takes no clients while the first
cluster lives.

**Expected failure.** `tests/known_issues/cluster/slurm-jobs-answer-for-each-other.py`. It reuses the address of a drained server.
