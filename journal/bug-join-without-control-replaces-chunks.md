# A restore's server joined without `control/`, and replaced chunks (open for folders of 0.5.0)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A server of a trial restore lost `control/`, and was started with `--join` of the original. All 40 of the original's chunks then read as the trial's.

**Cause.** Only `control/` said whose the packs were, so their votes counted in any cluster that the folder joined.

**Fix.** The name of an empty file in `store/` says so too. If both the cluster and the server are others, the packs are [imported](bug-second-adoption-replaces-first.md) as after `adopt`. A folder that last ran under 0.5.0 has no such file, and joins as before.
Importing every folder without `control/` was rejected: while another holder is down, the cluster's own votes would pass for foreign ones.

**Test.** `adoptions::a_restores_server_that_joins_without_…` in `crates/cli`. The rest is `tests/known_issues/cluster/join-without-control-replaces-chunks.py`.

**Cost.** Not measured. One more file, and each start lists `store/`.
