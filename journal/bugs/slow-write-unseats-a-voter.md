# One slow write of the log cost a voter its seat (closed)

**Found by** a model that read the fix of [full-voter-keeps-its-seat](full-voter-keeps-its-seat.md), which caused it, and by a tester of the core (a model) that had not written the code. No release has it.

**How it showed.** In a simulation of three servers, one follower's write took 9 s, and the leader died after 8. The follower had lost its vote by then, so the two that were up could elect nobody. The tester showed the same on real processes.

**Cause.** Any write that had lasted 5 s counted as a log that cannot be written, also on a slow disk or across a pause.

**Fix.** A write that is only slow costs the seat at once if the rest bear as many deaths, as they do with a spare server. Otherwise the disk must have refused a write, or have hung for a minute.

**Tried.** Unseating only for a refused write. A second tester (a model) showed that a hung disk then kept its seat for good beside a spare, and that a drain beside it began a change of voters which could never commit.

**Tests.** `full_disks::a_voter_of_three_whose_write_is_only_slow_...`, `a_hung_log_costs_...` and `a_drain_beside_a_hung_log_...` in `crates/control`.

**Cost.** A disk of three that hangs for over a minute leaves two voters, as a server does that is down for 4 s.
