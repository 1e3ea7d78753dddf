# Half of the servers took the work over (open in the upgrade from 0.5.0)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it shows.** Two of four servers are upgraded, and an old one reboots. The new release takes the work and rebuilds every trace. After going back, questions and backups fail until the servers are upgraded again. Nothing is lost.

**Cause.** The count of each release's servers left out those that are down and covered.

**Fix.** They count, in upgrades from this release on.

**Why not from 0.5.0.** Every server applies that rule to its own catalogue, and that of 0.5.0 counts `!it.draining && !it.covered`. A new server with another rule would disagree with the old ones about who works.
With four real servers, one of 0.5.0 reported the new release at work in both orders: when an old server was covered after the second upgrade, and when the second upgrade came after that.
New servers could only keep those two changes out of the log. They would have to falsify their counts, so that a dead server's loss is never made good, and refuse to join while one is down, which leaves two of four.
Both are worse than an upgrade that must be finished, and neither was built. The manual says that `cluster status` shows whether there is a way back.

Refusing to meet servers of 0.5.0 would end this for 0.7.0, and was rejected. It would leave a stop of all servers, which has no way back at all, or the way through 0.6.0, which has this bug.

**Tests.** `releases::tests::half_of_the_servers_…` in `crates/control`. The one `…_from_0_5_0_…` is the expected failure.

**Cost.** A dead server counts for the old release until it is forgotten.
