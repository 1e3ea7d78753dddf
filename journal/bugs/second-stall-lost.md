# In short steps, a rank's second stall was lost

**Found by** a tester of the answers (a model) that had not written the code.

**How it showed.** With 10,000 steps of 0.1 ms, a stall of 3 ms two steps after one of 30 had no origin, and one of 12
ms was added to that of the step before.

**Cause.** Short steps share a row of the table, and a cell knows only its longest piece.

**Fix.** Where a cell lost more than its longest piece did, its shard is read again, and each step with a long piece
gets an entry of its own.

**Test.** `sizes::a_ranks_stalls_in_short_steps_that_follow_each_other_are_told_apart`.

**Cost.** One more reading of such shards.
