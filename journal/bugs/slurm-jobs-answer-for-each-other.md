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

**What that broke,** before any release: [tunnels](several-tunnels-are-refused.md), [other names](aliases-beside-refusing-server.md),
[a second server's answer](backup-call-is-refused.md) and [a known cluster](known-cluster-is-given-up.md).

**Left.** A client that reaches only the other cluster, and plain HTTP without `Ripplecast-Cluster`. Such a call is byte for byte one of the second job's own
clients, so only the first cluster's calls tell. Watching drained addresses too would close for 14 days any cluster that is made of another's drained machines.

**Tests.** `histories::a_server_at_an_address_that_another_cluster_lost_...` in `crates/control`, and `access::a_client_gets_no_answer_from_another_cluster_...` in
`crates/server`, which fails with the check turned off.

**Cost.** The leader calls up to 64 addresses once a second. The second cluster's server takes no clients while the first cluster lives. With a secret,
a command whose several addresses are not those that the servers advertise makes one more round of calls, of up to 1 s if one is silent. That was not measured.

The control, which has a second address, must get the first cluster's trace each time.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. The second cluster of an access folder has another admin token, so the first one's clients get 401 there, also with curl.
The test is `access::another_cluster_at_a_lost_address_...` in `crates/server`.

At first a folder's first cluster kept the setup's token, and the folder noted that it was used. A read-only folder, or a copy made before its first use, has no such note, so two clusters shared a token.
Now every founding makes a token of its own, which it prints and writes to `admin.token`. The setup's token works beside it only if the founder's folder was writable and unused.

**[Fixed later](setup-token-works-in-two-clusters.md).** With copies of an unused folder, the setup's token still worked in both clusters. A plain call with it is byte for byte one of either cluster's admin, and its reply names the cluster that answered.
That does not help a change, which is carried out there.
Refusing that token everywhere was not chosen: it would break every client that was given `admin.token` before the servers started, as 0.4.0's manual has it.
The test of both is `access::clusters_from_copies_of_an_unused_access_folder_refuse_each_others_tokens`.
