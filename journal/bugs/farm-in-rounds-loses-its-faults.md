# A farm that works in rounds had no faults

**Found by** a tester (a model) that had not written the code, when it checked the first fix of [lockstep-star-is-a-farm](lockstep-star-is-a-farm.md), which caused it. No release has it.

**It showed** in a task farm with a barrier after each round. A slow worker cost 21% of the run, and `diagnose` found no fault.

**Cause.** Workers with the same steps were no farm, and the rounds are found as steps.

**Fix.** A replay decides in place of that rule. The worker is priced at 1,254 ms again, for a true 1,362.

**Test.** `shapes::a_farm_that_works_in_rounds_has_its_slow_worker_priced` in `blame`.

**Cost.** None beyond that of the other fix.
