# Evidence, or the bound, was a little off

**Found by** the judge's checker, in about one random program in 200, and in 5 of 12 real traces.

**It shows** in three ways. Gains were exact in all of them.

- A scenario takes less off a cell than its evidence's `excess_ns` says: mostly 3 to 12% less, in cells of several pieces, and once 25%.
- In the replay of `lost_scenario`, a cell lies over the stated bound: by 3 us in a LAMMPS trace, and by up to 1.9 ms in random programs.
- Rarely, a `piece` reference is not what the checker takes for a usual piece (HPCC), or an `imbalance` cause of `why` has no evidence.

**Causes.** There were nine, and the first guess, that only some of a cell's pieces were shortened, was the least of them.

| What was stated | What happened | Now |
|---|---|---|
| A stretch's whole excess, if a clause selected most of it | Only the selected steps were mended | A stretch keeps each step's sums, and any part of it is an entry |
| A delay's excess, plus an estimate of the level beneath it | The level's mean share was multiplied in, which could take the cell below its reference | A cell is reference + level + delay, and gets one cut of its own. `mended_parts` gives both the cuts and the evidence |
| With `--steps`, a level's sums over the whole run | Only those steps were mended | Those cells are read again |
| The excess of a long piece | The end of a window had divided it, and the trim met only parts | Trims are worked out from the pieces as a replay meets them |
| Time between polls | A replay took a pause at the end of a window or a step for compute | The table lists the windows that begin in a pause |
| An origin's excess over its peers | `why` shortened the event by its growth since a nearby step | It shortens it by the excess |
| A bound, from a formula | One stall of all ranks, 300 steps long, made a level of 50% one of 8%. The mend left the rank slow, and `diagnose` did not name it | Steps far below a level are *lulls*, with sums and cuts of their own. The bound's time is measured on every cell |
| "As many usual pieces" | The reference was the peers' total, their longest task, or a mean that included the rank's own stalls | It is a mean piece without the delays |
| An `imbalance` cause | It lost its evidence if its longest piece was not on its busiest rank | It has that rank's entry |

**Rejected.** One cut for every cell of a stretch would take each exactly to its reference, but a slow node in an hour's job would need 300,000
cuts for each price. Measuring all evidence by reading the shard again is exact too, and costs a shard's events for every finding.

**The checker** now allows 2 ns a piece between a mend and its evidence, where it allowed 2%, and also checks an origin inside a stretch.
Three of its rejections were its own. It held a finding that is behind another to the difference of two replays, though evidence is of the run as it was.
It counted a rank whose compute has no length as a peer in that region. And it mixed all pauses between polls into the peers' mean piece of compute (HPCC).

**Outcome: fixed.** Tests: `losses::a_findings_flags_take_off_its_cells_what_its_evidence_says`, `judged::no_cell_is_left_over_the_stated_bound`,
and every test of the judge, none of which allows a false claim.
