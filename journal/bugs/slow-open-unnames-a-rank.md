# One slow open left a rank's sites unnamed

**Found by** a tester (a model) that had not written the code. The program's file opened 3 s late for one agent. That rank's sites were bare addresses for the whole job, and halving a region's compute predicted 0% for 0.7.0's 50%. **It is fixed** for a delay that the ring can bridge, and narrowed beyond that.

**Cause.** The fix of [a replaced plug-in](profiler-kills-the-agent.md) gave a name up after 2 s, though waiting cost nothing yet. Later questions then failed at once, and no site was asked about again.

**Fix.** The agent waits for up to 30 s, while a quarter of the usual ring is free, the rank lives, and a rank that has ended will stay 2 s more. Sites that were given up are asked about again once the thread is back.

**Left.** If the wait is given up, the calls until the answer keep their addresses, and a scenario that names the region misses them. The health report counts those sites. It takes a delay of over 2 s in which the rank makes about 50,000 calls, or one of over 30 s. Renaming saved events would need a new note in the chunks.

**Cost.** A hung file system holds an agent's saves up for 30 s once, in place of 2 s.

**Test.** `a_site_whose_file_opens_late_gets_its_name` in `agent/src/sites.rs`, which delays opens by a lease.
