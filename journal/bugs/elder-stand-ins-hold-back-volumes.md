# Volumes are held back if their machines first ran without them (closed)

**Found by** a tester of the store (a model) that had not written the code. It came with the fix of [stand-ins-return-and-take-data](stand-ins-return-and-take-data.md).

**How it showed.** Two of three machines first ran on bare mountpoints, and got their volumes one at a time. Later both booted bare once, and were remounted. Uploads then got 503.
While they were bare, status advised draining the real servers.

**Cause.** The first server of a folder is taken for the volume.

**What changed.** Only the advice, which no longer guesses which of the two is the volume.

**Why the wait stays.** The catalogue sees the very starts of that other bug, with the roles swapped. Without that fix this case heals, and the other loses acknowledged chunks.
Telling them apart would need each server to report what its folder is mounted on, which was not tried. `forget` of the two bare servers ends the wait, as it did on real ones.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. Each server now reports its mount, so the bare ones are refused whichever came first.
The test is `custody::machines_that_first_ran_without_their_volumes_...` in `crates/control`.
