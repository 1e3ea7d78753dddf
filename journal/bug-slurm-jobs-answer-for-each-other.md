# One Slurm job's commands reached another's cluster (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A node failed and went to the same user's next job. That address in the first job's URL then answered,
stored and deleted for the second.

**Cause.** The manual's script gave all jobs one secret and one port, and no call names its cluster.

**Fix.** The script gives each job an access folder of its own. And where two clusters do share a secret, the first keeps
calling the addresses that it has lost, for 14 days. A server that gets such a call refuses clients with 503, so they go on
to the next address.

That left the first second, a first cluster that cannot call, and the addresses of drained servers. So the client now sends its list of addresses, and later
the cluster that answered. A server with a secret takes the call if that is its own cluster, or all are addresses that it has or had. Otherwise the client asks at
every address whose it is, and sends nothing to that server if two clusters answer. The server does not ask itself, since it would call whatever a client named.

**What that broke,** before any release: [tunnels](bug-several-tunnels-are-refused.md), [other names](bug-aliases-beside-refusing-server.md),
[a second server's answer](bug-backup-call-is-refused.md) and [a known cluster](bug-known-cluster-is-given-up.md).

**Left.** A client that reaches only the other cluster, and plain HTTP without `Ripplecast-Cluster`. Such a call is byte for byte one of the second job's own
clients, so only the first cluster's calls tell. Watching drained addresses too would close for 14 days any cluster that is made of another's drained machines.

**Tests.** `histories::a_server_at_an_address_that_another_cluster_lost_...` in `crates/control`, and `access::a_client_gets_no_answer_from_another_cluster_...` in
`crates/server`, which fails with the check turned off.

**Cost.** The leader calls up to 64 addresses once a second. The second cluster's server takes no clients while the first cluster lives. With a secret,
a command whose several addresses are not those that the servers advertise makes one more round of calls, of up to 1 s if one is silent. That was not measured.

The control, which has a second address, must get the first cluster's trace each time.

**Outcome,** by [one cluster id](one-cluster-id.md), which replaced the fixes and tests above. The second cluster of an access folder has another admin token, so the first one's clients get 401 there, also with curl.
The test is `access::another_cluster_at_a_lost_address_...` in `crates/server`.

**Left.** `cluster init` notes the new token in the access folder. A folder that is read-only, or a copy that was made before its first use, keeps no such note, so two clusters share their first token. There is no expected failure for that.
