# A job in lockstep was taken for a task farm

**Found by** a tester of the clients (a model) that had not written the code. Release 0.3.0 has it too.

**It showed** in a job whose rank 0 sums by sends and receives. Rank 2 stalled for 600 ms and all waited. `diagnose` priced that at about 225 ms, "and the other workers made up for it".

**Cause.** A farm's workers had to differ in their numbers of calls, and one extra message, or a loop of polls, was enough for that.

**Fix.** They must also differ in what is then dealt anew: their steps, or without steps the pieces of their main region.

**Test.** `shapes::ranks_that_meet_at_rank_0_in_every_step_are_no_farm` in `blame`. The recorded job now gives 600 ms.

**Cost.** None seen: 600 new random programs of `diagnosed`, with 30 faults in farms, and 800 of `judged` get the same marks as before.
