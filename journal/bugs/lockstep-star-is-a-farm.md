# A job in lockstep was taken for a task farm

**Found by** a tester of the clients (a model) that had not written the code. Release 0.3.0 has it too.

**It showed** in a job whose rank 0 sums by sends and receives. Rank 2 stalled for 600 ms and all waited. `diagnose` priced that at about 225 ms, "and the other workers made up for it".

**Cause.** A farm's workers had to differ in their numbers of calls, and one extra message, or a loop of polls, was enough for that.

**Failed attempts.** To demand that they differ in their steps too [lost farms that work in rounds](farm-in-rounds-loses-its-faults.md). To let a replay decide wherever their steps are about equal priced 12 of 400 random farms worse.

**Fix.** Where no worker makes fewer calls than most, the run is also replayed without the workers' faults. In a farm that gives little back, since each worker keeps its tasks.
If it gives about as much as dealing anew, the others did wait, and it is no farm.

**Left.** A job in lockstep in which some ranks make fewer calls than most is still taken for a farm.

**Test.** `shapes::ranks_that_meet_at_rank_0_in_every_step_are_no_farm` in `blame`. The recorded job now gives 600 ms.

**Cost.** One more replay for such a run. Of 800 random farms, 17 get another answer than before: one a better price, and four a worse one, by one to three tasks.

**Outcome: fixed.** With [the loss table](../loss-table.md) a farm's workers must differ in their tasks, not their calls, and
`gain_ns` is always the plain replay. Test:
`statements::ranks_in_lockstep_around_a_master_are_no_farm_though_one_makes_fewer_calls`.
