# A disk that worked again stayed out for 30 s

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[failed-disk-stays-a-holder](failed-disk-stays-a-holder.md) had brought it in.

**How it showed.** Writes failed for 6 s on one server of three, and later on another. Uploads and runs stopped for 18 s after all disks were sound.

**Cause.** A server that counts as down gets no write that could clear its record, and the probe wrote nothing.

**Fix.** After a failed write the probe writes and syncs a small file. Once it has failed too and then works, the disk is back. If it
never fails, as when only one file is bad, the 30 s remain.

**Test.** `outages::a_disk_counts_as_failed_for_as_long_as_it_fails_writes` in `crates/store`. It failed before.

**Cost.** One small write a second, from a failed write until the next that works.
