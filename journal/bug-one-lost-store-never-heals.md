# One lost `store/` keeps an open trace unavailable

**Open.** **Found by** a load run of a tester (a model) that had not written the code. It came with the fix of [written-off-beside-old-disk](bug-written-off-beside-old-disk.md); 0.3.0 heals.

**How it shows.** A server misses an upload of an open trace, and catches up. At a later restart of all, another has lost `store/` but kept `roll/`. The trace's reads and uploads
get 503, though each chunk has two sound copies. `under_replicated` stays 1, and a machine that dies later stays needed.

**Cause.** The server that lost its packs wrote one of only two copies of that upload, so it is thin for the trace, and stays so after repair has made the third. The others have restarted, so their
disks may be old. Only a complete count ends that doubt, and no count is complete while the lost packs may hide something (`is_dark` in `crates/store/src/health.rs`).

**Why it is left.** Leaving the restarted servers out of that rule gives 404 for an acknowledged chunk, and takes other bytes for it, which is worse. A fix would have the catalogue clear
"thin" once a complete count has found three copies of everything. That was not tried.

**Cure.** If the packs are gone for good and no other server is on an old disk, stop the server that lost them, remove the files in its `roll/`, and start it. The test does so with `--cure`, and the chunk is read again.

**Test.** `tests/known_issues/cluster/one-lost-store-never-heals.py`, an expected failure.
