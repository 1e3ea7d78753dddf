# A master's stall hid a farm's slow worker

**Found by** a tester (a model) that had not written the code, when it checked the second fix of [lockstep-star-is-a-farm](lockstep-star-is-a-farm.md). No release has it.

**It showed** in a farm that works in rounds. With one stall of the master, a worker four times slower was in no finding.

**Cause.** The replay that tells a farm from lockstep took out the master's faults too, and so gave more back than dealing anew.

**Fix.** It takes out only the workers'. The worker is priced at 242 ms again.

**Test.** `shapes::a_farm_stays_one_if_its_slow_worker_ends_each_round_or_its_master_stalls` in `blame`.

**Cost.** None.
