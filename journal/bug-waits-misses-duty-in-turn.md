# `waits` charged a turn in several regions to the region after it (partly fixed)

**Found by** a tester of recent fixes (a model) that had not written the code. Ranks took turns at 20 ms of output in four regions, and all 3,600 ms of waiting went to `work`.

**Cause.** The loss table has each step's medians, and not which rank ran a region. So only a duty's length tells that it was the late rank's, and each was compared with the lateness alone.

**Fix.** Their sum is compared too, with what the fixed duties leave of the lateness. The nearer reading is taken.

**Open.** If three ranks have turns in one step, each in several other regions, the sum is too long and the region after them is still charged.
Dividing the wait among all of them was not chosen, since it would charge a rank for regions that it did not run then. A fix needs each step's ranks for each region in the table, and was not tried.

**Tests.** `sums::a_turn_in_several_regions_...`, the opposite case `sums::other_ranks_shorter_turns_...`, and the expected failure `sums::turns_side_by_side_...`.

**Cost.** Not measured. Three more sums over a wait's duties.
