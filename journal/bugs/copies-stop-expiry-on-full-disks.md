# A copy never expired on full disks

**Found by** a tester (a model) that had not written the code. Another program had filled the disks. A trace expired, but its `restep` copy did not, and kept their chunks.

**Cause.** A copy or a snapshot gets its summary only when that is needed, and no events expire without one. Like a run's result, it was refused once half of the reserve was gone.

**Fix.** A summary may use the disk to its last 64 KiB, and evicts cached tiles if that makes it fit.

**Not taken.** A summary for every copy at once. It costs half a second of CPU for each million events, and helps no trace whose disks filled first.

**Cost.** On a full disk, a question may have to make evicted tiles again.

**Test.** `cases::a_summary_is_stored_…` in `crates/store`.
