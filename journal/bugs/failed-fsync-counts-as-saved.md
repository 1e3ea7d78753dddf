# What a failed fsync left counted as saved after a restart

**Found by** a tester of disks (a model) that had not written the code, on ext4 over a thin volume.

**How it showed.** An upload was refused because its fsync failed. After a restart the retry got 200 with nothing written, and the chunk was gone after an unmount.

**Cause.** Linux marks the pages of a failed fsync as clean. The next start "confirmed" the pack's last frame with another fsync, which wrote nothing, and checked its hashes through the page cache.

**Fix.** A frame that fails is cut off again. A last frame that no marker vouches for can be read, but counts as no copy until its records
have been written to a new pack and synced. That happens at the start, and on a full disk as soon as there is room.

The Raft log did not have the mistake: it was written anew as a whole, at each start and after each error, before Raft used it.

**Test.** `outages::what_a_failed_sync_left_is_written_again_before_it_is_acknowledged` in `crates/store`, on a simulated disk that now forgets as Linux does. It failed before.

**Cost.** A start after a power loss writes each owner's last frame once more. No format changed.
