# A restore's server joined without `control/`, and replaced chunks

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A server of a trial restore lost `control/`, and was started with `--join` of the original. All 40 of the original's chunks then read as the trial's.

**Cause.** Only `control/` said whose the packs were, so their votes counted in any cluster that the folder joined.

**Fix.** The name of an empty file in `store/` says so too. If both the cluster and the server are others, the packs are [imported](second-adoption-replaces-first.md) as after `adopt`.
A folder that last ran 0.5.0 has no such file, so it may be the cluster's own or not. If it has chunks of an open trace or a snapshot, they are imported too, and so only fill gaps.
That waits until the live servers must have all that was acknowledged, since the cluster's own votes would otherwise pass for foreign ones.

**Beside 0.5.0.** Those servers know no imports. Three ways failed: exiting took the majority with it, waiting held up every upload, and trusting a folder that joined under a member's name let a trial's chunks replace the cluster's.
All tried to tell the cluster's own folder from a stranger's, which look the same. Now nothing is told apart. The packs of open traces are renamed to `*.aside`, and the server joins as one with a wiped disk, which the first promise allows.
A later start imports them, once no 0.5.0 is listed and every server is up or covered. Only then do the other copies show which of their records the cluster has too.
The same holds for a folder that names another cluster, which used to be imported among servers that could not read that.

**The first way back replaced chunks.** It renamed the packs, and then imported all that no other server had. A tester (a model) had chunks acknowledged by this server and one other, lost and forgot that one, and restarted this one before the repair.
The trial's bytes won in 3 runs of 3. The imports are now saved before the rename, and list only what lies aside (`variants::packs_that_come_back_from_aside_…` in `crates/store`).

Restarting by itself to import them was rejected: it would come just as an operator ends a rolling upgrade, and could cost the majority.

**Tests.** `adoptions::a_restores_server_that_joins_without_…` and `a_folder_that_names_no_cluster_…` in `crates/cli`. `a_folder_of_unknown_origin_counts_for_nothing_…` has a listed server of 0.5.0.

**Cost.** That wait, which holds up uploads too. Packs that are aside take room until the next start. One more file, and each start lists `store/`, which was not measured.
