# A server whose disk had failed stayed a holder

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** With every call on one disk failing, 30 of 64 chunks stayed at two copies, beside five good servers.

**Cause.** Probes ignored the disk, and holders follow only who is up.

**Fix.** A server probes its disk every second, and notes failed writes. After 3 s of errors it logs the cause and tells the leader's probes that it is gone, so its copies, vote and jobs move.
It is still asked for reads. It is back once the probe works, or 30 s after its last failed write. A full disk has not failed.

A disk that took writes and failed only reads still passed the probe, and half of 64 chunks stayed at two sound copies. So after an error in a read of a pack,
the probe writes a file and reads it back from the device. A missing or short pack is no such error, and a bad spot passes the probe.

**Tests.** `full_disks::a_server_whose_disk_fails_…` in `crates/control`, and `outages::a_disk_counts_as_failed_for_as_long_as_it_fails_reads_…` in `crates/store`.

**Cost.** If shared storage fails all reads for over 3 s, its servers count as down until it works again, as they do when it fails writes.
