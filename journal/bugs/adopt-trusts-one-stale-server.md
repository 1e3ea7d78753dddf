# One server with no catalogue made a restore pass for kin

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** all 320 acknowledged chunks reading as a trial restore's bytes, after its restarted survivors were adopted.

**Cause.** A restarted server without a vote has an empty catalogue, which showed [no restore](adopt-after-restore-replaces.md).

**Fix.** An empty catalogue shows nothing. [Imports](second-adoption-replaces-first.md) have since replaced the comparison: only a server that a recovery left out shares any versions.

**Test.** `restores::adopted_servers_replace_no_chunk_across_a_restore_…`, in `crates/cli`.

**Cost.** None.
