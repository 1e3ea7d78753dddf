# A build put tiles on full disks, and waited for room beside empty ones

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of 27 servers nine were full and 18 empty. Two of five builds never ended.

**Cause.** Only chunks were placed by free space. Each new attempt also took the first one's servers again.

**Fix.** A build passes over a server whose disk may not hold four times its share and has under a quarter of the second largest free space, while
two machines are left. An attempt chooses afresh if a saved server has become such a one.

**Test.** `a_build_passes_over_full_disks_while_two_machines_have_room` in `crates/server`, and the finder's script on real servers.

**Cost.** Those servers' cores do no building, and runs fetch tiles to use them.
