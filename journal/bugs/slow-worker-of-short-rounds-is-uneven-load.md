# A slow worker of short rounds was called uneven load

**Found by** a tester (a model) that had not written the code, when it checked the second fix of [lockstep-star-is-a-farm](lockstep-star-is-a-farm.md). No release has it.

**It showed** with 8 workers and 48 tasks a round. One was four times slower and cost 378 ms, but `diagnose` had only an imbalance of 64 ms.

**Cause.** Not traced. The finder blamed the replay that tells a farm from lockstep, but the script still failed once that was kept from farms in which a worker does less than most.
It passed when four other rules had been undone as well, among them that of [slow-inner-node-is-another-model](slow-inner-node-is-another-model.md), which set ranks apart by their numbers of calls.

**Fix.** Both changes stand. The worker is priced at 279 ms again.

**Test.** The first case of `shapes::a_farm_stays_one_if_its_slow_worker_ends_each_round_or_its_master_stalls` in `blame` has this shape, but was not seen to fail. Only the finder's script was.

**Cost.** None of its own.
