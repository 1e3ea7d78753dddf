# A batch that waited for a disk was stored after its token was revoked

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** a chunk that appeared after `revoke` had returned, once its holders' hung disks went on. The tester's script was lost, so the test was built from the code.

**Cause.** A holder [checked the token](revoked-upload-is-stored.md) when a write arrived. The write then waited for room, for earlier commits and for its own sync. A repeat to a sealed trace was checked only by the collector's own catalogue, however old.

**Fix.** The commit checks again when it has its turn, and once more after the sync, before the frame is indexed. A frame with a refused write is cut off, and the writes that shared it are made again. No reader or other token can have seen it by then.
A collector acknowledges only on a fresh word from the leader.

**Rejected.** A lease that the waiting write renews: beside a slow leader and a slow disk it could run out every time.

**Limits.** A holder that dies between its sync and the cut finds the frame at its next start, as it does that of any failed upload.

**Test.** `a_write_that_waits_for_its_disk_…` in `crates/store`.

**Cost.** Two more looks at the catalogue for each commit and token. During an election, a trace's commits on a holder wait for the new leader. Not timed.
