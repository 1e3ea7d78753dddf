# One slow write of the log cost a voter its seat (closed)

**Found by** a model that read the fix of [full-voter-keeps-its-seat](bug-full-voter-keeps-its-seat.md), which caused it, and by a tester of the core (a model) that had not written the code. No release has it.

**How it showed.** In a simulation of three servers, one follower's write took 9 s, and the leader died after 8. The follower had lost its vote by then, so the two that were up could elect nobody. The tester showed the same on real processes.

**Cause.** Any write that had lasted 5 s counted as a log that cannot be written, also on a slow disk or across a pause.

**Fix.** The disk must also have refused a write. A server whose disk hangs is still treated as paused.

**Test.** `full_disks::a_voter_of_three_whose_write_is_only_slow_...` in `crates/control`.

**Cost.** Not measured.
