# One server with no catalogue made a restore pass for kin

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** all 320 acknowledged chunks reading as a trial restore's bytes, after its restarted survivors were adopted.

**Cause.** A restarted server without a vote has an empty catalogue, which showed [no restore](bug-adopt-after-restore-replaces.md).

**Fix.** An empty catalogue shows nothing.

**Test.** `restore::an_empty_catalogue_shows_no_shared_versions`, in `crates/control`.

**Cost.** None.
