# A wiped first server was claimed only while it was listed

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** It came back empty after its entry had left the list, founded a cluster, and ignored `--join` from then
on. The next new host made that a second cluster.

**Cause.** Only the probes of members claimed a server.

**Fix.** The catalogue remembers the last 64 servers that left without a drain, and the leader calls their addresses once a
second for 14 days. That claims an empty server in the same folder, unless it was given `--join` or `--new-cluster`. A first
server whose cluster is unused also gives it up for one that answers at its `--join`.

**Test.** `histories::a_wiped_first_server_is_claimed_after_...` and `a_first_server_gives_up_its_unused_cluster_...` in
`crates/control`.

**Cost.** One field in the catalogue. To found a new cluster in such a folder while the old one runs, give `--new-cluster`.
