# A trial of an upgrade from 0.4.0 is taken for its original (open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A stopped cluster of 0.4.0 was copied, and the copy was started under this release with `cluster up`. It had the original's id, ports and tokens, and took a user's upload, which went with the trial.
A copy that is made after any start under 0.5.0 or later gets new tokens.

**Cause.** An identity from before 0.5.0 has no name and no mark of its file, so it takes the name that it is started under.

**What was considered.** No code was tried. The old catalogue has each server's host and path, so a folder at another path could count as a copy.
But a cluster that is restored or moved as it is upgraded, or whose containers get new host names, gives the same disks and the same flags.
The changelog of 0.5.0 tells its users that such folders open as they are, and `upgrade::a_released_cluster_rebuilds_every_trace_by_itself` demands that their tokens work.
A fix must refuse both, and name a flag for each, which breaks that upgrade path.

**Expected failure.** `tests/known_issues/cluster/trial-upgrade-stands-in-for-original.py`.
