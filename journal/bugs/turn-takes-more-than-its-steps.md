# A turn replaced findings that it did not explain

**Found by** `benches/planted.py`, when seeds 148000000..148000029 were scored against 0.7.0. It came with [the new readings](../choosing-between-readings.md), in 4 of 90 faults planted in real traces.

| How it showed | Cause | Fix |
|---|---|---|
| A rank of LAMMPS that is 55% slower cost 404 ms, and its findings gained 138. 0.7.0 had priced it | Its stretch of 1,500 steps gave way to a turn of 247, and the other steps were then in no finding | Under an uneven load, a stretch stays if it has far more than lies within the turn |
| Four ranks that always take a fifth longer lost their finding once one of them turned slow, and 2% to 3% of the run was unexplained | That rank's level was taken for a part of its turn, unless it lay five standard errors above the others'. Four of eight never do | A level stays if the rank clearly has it in each quarter of its other steps |
| In a generated job, a node's turn of 46 ms became two findings of 9 and 7 ms, each of which hid the other | The table had the loss on two of the four ranks, and that suspect stayed beside the turn | A suspect with a turn's steps and size, on only some of its ranks, gives way |
| Flags had `only=` with no region | A turn was narrowed to its one region, though the job has no other | It is not narrowed then |

**Failed attempt.** Asking only for the level's mean in the other steps kept false levels under a drifting load.

**Cost.** No more is read.

**Tests.** `courses::a_slight_turn_of_a_node_is_not_divided_among_two_findings`, `real::a_long_stretch_does_not_give_way_to_a_short_turn` and `real::a_heavy_rank_that_turns_slow_keeps_its_level` in `crates/blame`.
