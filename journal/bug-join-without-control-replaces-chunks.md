# A restore's server joined without `control/`, and replaced chunks (open in one case)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A server of a trial restore lost `control/`, and was started with `--join` of the original. All 40 of the original's chunks then read as the trial's.

**Cause.** Only `control/` said whose the packs were, so their votes counted in any cluster that the folder joined.

**Fix.** The name of an empty file in `store/` says so too. If both the cluster and the server are others, the packs are [imported](bug-second-adoption-replaces-first.md) as after `adopt`.
A folder that last ran 0.5.0 has no such file, so it may be the cluster's own or not. If it has chunks of an open trace or a snapshot, they are imported too, and so only fill gaps.
That waits until the live servers must have all that was acknowledged, since the cluster's own votes would otherwise pass for foreign ones.
Servers of 0.5.0 know no imports, so while one is listed such a server only votes, and logs the cure.

**Open.** While a server of 0.5.0 is listed, a folder of that release that joins under a member's name is taken for that member's. If a trial had run in that very folder, its chunks can still replace the cluster's.
Two attempts failed, since the cluster's own folder looks the same. Exiting took the majority with it, as a tester (a model) showed. Waiting held up every upload, for a former self that stayed listed.

**Tests.** `adoptions::a_restores_server_that_joins_without_…` and `a_folder_that_names_no_cluster_…` in `crates/cli`. What happens beside servers of 0.5.0 was tried on real ones.
**Expected failure.** `tests/known_issues/cluster/join-without-control-replaces-chunks.py`.

**Cost.** Those waits, which hold up uploads too. One more file, and each start lists `store/`, which was not measured.
