# A server whose disk had failed stayed a holder (partly open)

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** With every call on one disk failing, 30 of 64 chunks stayed at two copies, beside five good servers.

**Cause.** Probes ignored the disk, and holders follow only who is up.

**Fix.** A server probes its disk every second, and notes failed writes. After 3 s of errors it logs the cause and tells the leader's probes that it is gone, so its copies, vote and jobs move.
It is still asked for reads. It is back once the probe works, or 30 s after its last failed write. A full disk has not failed.

**Test.** `full_disks::a_server_whose_disk_fails_…` in `crates/control`.

**Left.** A disk that takes writes and fails only reads stays a holder. Its copies count as missing, and are written again.

**Expected failure.** `tests/known_issues/cluster/failed-disk-stays-a-holder.py`. Half of 64 chunks stayed at two sound copies for
the minute that it watches.
