# `waits` charged a turn in several regions to the region after it

**Found by** a tester of recent fixes (a model) that had not written the code. Ranks took turns at 20 ms of output in four regions, and all 3,600 ms of waiting went to `work`.

**Cause.** The loss table has each step's medians, and not which rank ran a region. So only a duty's length tells that it was the late rank's, and each was compared with the lateness alone.

**Fix.** Their sum is compared too, with what the fixed duties leave of the lateness. The nearer reading is taken.

**Side by side.** If three ranks had turns in one step, each in several other regions, the sum was too long and the region after them was still charged.
Each median of compute now keeps the first of its ranks, the last and their stride (`loss/runners.rs`), so only the late rank's own turns count. A waiter's own turn is set off if the lengths fit no other way.
That is exact for one rank, a block or every n-th. Other sets pass for the narrowest such one that holds them, and within that the lengths decide as before.

**Tests.** `sums::a_turn_in_several_regions_...`, `sums::turns_side_by_side_...`, and the opposite case `sums::other_ranks_shorter_turns_...`.

**Cost.** Not measured. A median takes 12 more bytes in memory, and a wait four more sums over its duties.
