# Half of the servers took the work over (open in the upgrade from 0.5.0)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it shows.** Two of four servers are upgraded, and an old one reboots. The new release takes the work and rebuilds every trace. After going back, questions and backups fail until the servers are upgraded again. Nothing is lost.

**Cause.** The count of each release's servers left out those that are down and covered.

**Fix.** They count, in upgrades from this release on.

**Why not from 0.5.0.** Every server applies that rule to its own catalogue, so those of 0.5.0 give the work up whatever the new ones do. The manual now says so, and that `cluster status` shows whether there is a way back.

**Test.** `releases::tests::half_of_the_servers_…` in `crates/control`. The rest has no expected failure, since the tests have no build of 0.5.0.

**Cost.** A dead server counts for the old release until it is forgotten.
