# Adding a server freed no room on full disks

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** A fourth server took a quarter of the copies, and uploads stayed at 429. With more, compaction filled the old disks to the last byte and made empty packs without end.

**Cause.** A pack was rewritten only when a third of it was dead, without a look at the free space, and the first failure ended the pass.

**Fix.** On a disk that is short of room, a fiftieth is enough. The cheapest pack goes first, and only if it fits. Packs are closed at half of the room that a full disk keeps free, so that one does. A write that fails is cut off again.

**Test.** `outages::one_more_server_gives_full_disks_room` in `crates/store`.

**Cost.** Disks under 2.5 GiB have smaller packs. A large pack of an earlier release, or one under a full quota, may have to wait for a deletion.
