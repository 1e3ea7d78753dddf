# A light rank that is slowed to its peers' pace was not named

**Found by** the model that fixed the other answers, while it checked them: `diagnose` named 30 of a slow node's 32 ranks, in `ocean` on 65,536.

**How it showed.** Four of 16 ranks are 20% slower in 60 of 100 steps. One has 85% of the others' work, and was left out. With 80% and 30%, it was called 3% slower
throughout.

**Cause.** A rank that keeps its peers' pace for an eighth of the run is taken to have run ahead in its quicker steps, as when its core's other thread is idle.
Its own steps look the same either way.

**Fix.** `excess/ahead.rs`: it was slowed if another rank of its node was, in the same steps and by about as much. It is then examined again from its own lowest level.
The survey of a long run does the same within each epoch, and between epochs compares the paces alone.

**Failed attempt.** Without that step in the survey, epochs that had both levels hid the rank in 12 of the test's 40 cases.

Taking any such rank for slowed, if it alone on its node would be slow throughout, gave it its steps. That [overstated slight faults](slightly-slow-rank-called-far-slower.md), and was undone.

**Test.** `sizes::a_light_rank_that_is_slowed_with_its_node_to_its_peers_pace_is_named`, in one to ten epochs.

**Cost.** The shards of such ranks are read once more. Speed was not measured.

**Left.** A light rank that is slowed alone is not named. The trace is that of a rank which ran ahead, and real traces have those.

A limit of the same code has no test, and was not shown: a stretch must stand out from its rank's scatter within one epoch, and ranks without steps have only "throughout"
judged over the whole run.

**Outcome: fixed.** In [the loss table](../loss-table.md) a rank has a delay wherever it lies above its peers. One that only
reaches their pace costs a job in lockstep nothing, which the manual's limits say. Tests:
`statements::a_percentage_is_of_the_peers_whatever_the_rank_did_in_other_steps`,
`sizes::a_light_rank_that_is_slowed_to_just_above_its_peers_pace_is_named`.
