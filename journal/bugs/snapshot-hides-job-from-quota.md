# An early snapshot hid a deleted job from the quota

**Found by** testers (models) that had not written the code.

**Showed as** 30 MB on disk, and 31 kB in the quota.

**Cause.** A snapshot keeps all of its job's chunks from being freed, and counted only its own.

**Fix.** Once the job is deleted or has expired, the snapshot's owner is charged for all of them, [as the store measures them](quota-counts-wrongly.md).

**Rejected.** Freeing the later chunks. The store frees only whole owners, on the catalogue's word, and a wrong partial one would lose data.

**Test.** `watching_takes_no_quota_and_a_snapshot_counts_all_that_it_keeps` in `crates/cli`.

**Cost.** For such a user, `retention` asks every server once, and so does a new upload under a quota. It was not timed.
