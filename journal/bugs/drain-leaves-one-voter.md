# Unseating a stalled voter left one voter, or most in one zone (closed)

**Found by** a tester of the core (a model) that had not written the code. The fix of [full-voter-keeps-its-seat](full-voter-keeps-its-seat.md) caused it, and no release has it.

**How it showed.** One server of three had lost its vote for a stalled log, and another was drained. The only voter that was left then needed `cluster recover` after a restart.
With zones of 2, 2 and 1 machines, a stalled log on the single one left three voters, two of them in one zone.

**Cause.** A stalled server was taken off the candidates, and nothing looked at who remained.

**Fix.** A drained voter keeps its seat while the server that should be the second cannot take the log, so the drain waits. A stalled voter stays if two voters in one zone would otherwise have half of the votes or more.
No change of voters begins that would need a stalled log to commit.

**Tried.** Keeping it wherever there are zones. A second tester (a model) showed that four servers in four zones then bore no death beside a full disk.

**Tests.** `full_disks::a_drained_voter_keeps_...` and `a_full_disk_in_a_zone_of_one_...` in `crates/control`.

**Cost.** Such a drain ends only once that disk has room.
