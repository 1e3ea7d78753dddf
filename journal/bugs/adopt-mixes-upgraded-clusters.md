# `cluster adopt` took an unrelated cluster's data for its own

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Two clusters had begun before 0.4.0. One adopted a server of the other, and an open trace was sealed and published with the stranger's events.

**Cause.** Ids from before 0.4.0 have no random tag, so each cluster has its own trace 4. `adopt` took packs from any cluster.

**Fix.** A cluster that has given out such ids adopts a server with data only on proof of a common past: it lists that server or another of the same cluster, or their catalogues begin with the same tag. Otherwise it refuses, and nothing changes.

**Test.** `restores::a_cluster_with_ids_from_before_tags_…` in `crates/cli`.

**Cost.** In such a cluster, a server that was forgotten and holds no catalogue is refused too, unless it is adopted together with one that has proof.
