# Gains are mispriced (open)

**Found by** a tester of the answers (a model) that had not written the code, and by `benches/planted.py`.

**A range passed the length of the run** (closed). "The run took 312.8 ms. The real job would gain 222.6 ms to 321.6 ms." A tenth was added to the upper
end, and nothing bounded it. It now ends at the run's length, at no cost. `denials::no_range_passes_the_length_of_the_run` shows it, and the judge rejects such a range.

**Faults planted in real traces** (see below). Of 120 faults from seeds 66000..66039, the same 8 are over 25% off before and after this release's changes. Six slow all
ranks. Five of those are in the LAMMPS recording whose own pace wanders by 40%, and the one that was read shares its findings with that wandering: entries are joined
by the size of their loss, and the two sizes mingle. Each stated gain is still exact for its flags.

Three ways of parting slowdowns by time were tried and taken out again: spells joined by their size, the same only where spells outweigh scattered steps, and that with a spell's heavy steps joined by their share.
They mended the tester's script, and keep two findings from sharing steps. But on those 120 faults the first missed 9 and the third 10, for 8. On 180 more, from seeds 67000..67059, the second and third missed 10, for 9.
A fault that lies on top of the job's own spells also lifts those above the table's bar, so its finding rightly measures both. Others only just pass the bar, and lose their steps that do not.
The two faults of seeds 65000..65099 that left a step "healthy" were not run again; none of the 120 did.

**Spells are closed in the second way.** A planted spell and the job's own give the same rows, so they stay one finding, and each of its `spells` has its own gain and flags. The script's fault gets 120 ms to within 3.
Where a fault lies on top of the job's own spell, the rows are those of one larger fault. The finding states what was measured against the usual step, which is true of both.
`findings::each_spell_has_its_own_gain` builds both, and the checker replays every spell's flags.

`benches/planted.py` holds a finding to the planted part alone, and its rules were left as they are. [One set of cells](../findings-of-one-set-of-cells.md) has its count.
Three of its eight misses are of other kinds, which [the manual](../../docs/diagnose.md#limits) lists or which remain: a fault on a third of the ranks moves the median (66008), one on a light rank lies partly below it (66029),
and one that only just passes the bar loses the steps that do not (66037, 9.1 ms for 12.3).

**A median that a few ranks moved** (fixed). Loads rise from rank to rank, and the lightest four of twelve turn 30% slower, which costs 95 ms.
That lifts each step's median. So the first finding said that most ranks computed 11% longer, and gained 219 ms, though eight ranks did not change. It now names the ranks that pass the others, and gains 95 ms.

A further pass (`sim/src/loss/rises.rs`) compares each rank's cells in the slow steps with its own in sixteen usual steps before them. The slowdown stays if half of the ranks rose by a third of it.
The pass runs only for slowdowns that may be worth a finding, and are within four times the median's distance from the lower quartile. It reads only their epochs and columns, so an even job never pays for it.

| Option | Outcome |
|---|---|
| A bound from the quartile, the mean and the number of delays | The table had two such rules, and both pass this case. No order statistic tells it from a slowdown of all |
| Ranks whose entries show that they did not change | Not built. Only two of the twelve have entries in both kinds of step |
| The pass, on steps in a row | With scatter, the older rules cut the stretch into pieces too small for it, and "8% longer in 24 steps" stayed. Pieces up to eight steps apart are now one |
| Only where ranks have delays | Where each rank is drawn to be light or heavy, the scatter is too wide for delays, and a median that leapt was "227% longer" |
| Usual steps from both sides | They mix two deals of the work, so more ranks seem to have risen, and a later deal was one more slowdown |
| Only from eight ranks | Six ranks then kept the old error, with 218 ms for 80. The pass now runs from three, and a rank that fell counts twice. That costs one fault in the LAMMPS trace of four ranks: 144000023 loses 145 of its 505 steps, and is no longer named |

If all ranks rise by under a third of what the median does, that rise is in no finding. `moving::light_ranks_that_turn_slow_are_no_slowdown_of_most_ranks` has twelve such jobs, each beside one in which all ranks turn slow.

**The pace beneath a fault** is the two truths above: a large fault on the job's quick steps gives the rows of a smaller one on its slow steps, and a light rank's fault begins below the median.
So a finding's range now reaches from the slowest to the quickest pace that its ranks keep at other times (`diagnose/beneath.rs`).
`moving::twins_of_a_fault_on_quick_steps_and_a_smaller_one_on_slow_steps_are_both_in_range` builds both. `benches/planted.py` has a further check, `held`, for a fault that is priced or whose cost lies in a range.

**Real traces are still open.** Seeds 144000000..144000029 give 90 faults in three traces. Their misses were read, with the clean trace beside them:

| Trace and seeds, less 144000000 | Cause | Now |
|---|---|---|
| MITgcm: 4 | The finding was priced behind the nearest costlier one, and another hid it | Priced: hiders are tried |
| LAMMPS on 4 ranks: 6, 14, 15, 24 | The job's own slow spells lie beneath the fault, and the benchmark's truth has only the planted part | Held |
| LAMMPS on 4 ranks: 23 | The fault covers the job's only quick steps, so most of them look usual | **Not named** |
| LAMMPS on 4 ranks: 3 | A rise of 10% stays under the ceiling of the load | **Not named** |
| LAMMPS on 8 ranks: 9 | The fault's first 50 steps stay under the table's bar, and the range has only steps within the finding | **Not held**: 0.7 to 12.3 ms for 18.5 |
| LAMMPS on 8 ranks: 15, 27 | Delays of light ranks lie partly below the median, and the findings have only 51 of 54 steps, and 49 of 62 | **Not held**: up to 10.4 ms for 12.0, and 6.7 for 10.2 |

So 81 are priced, for 80 before, and 85 are named and held. 88 are named, for 89. A cure for the last three would let the range take in the steps next to a finding, or in its period, that lie above the ranks' quickest pace.

On fresh seeds 145000000..145000029 all 90 are named, 84 are priced and 89 held. Before these changes 83 were priced, and no more held. The miss, 145000008, is of the kind of 144000009.

**Steps that the table lacks.** That cure is now in `diagnose/beneath.rs`. Only ranges changed, so none of these faults is priced.

| Seeds, on LAMMPS with 8 ranks | True cost | Upper end before | Change | Upper end after it |
|---|---|---|---|---|
| 144000027 | 10.2 ms | No range | A loss under twice the bar may have all steps at its period | Held |
| 144000015 | 12.0 ms | 10.4 ms | The bound starts from the excess, and not from the gain that a light rank lowers | Held |
| 144000009; 145000008 | 18.5; 9.4 ms | 12.3; 7.7 ms | The steps beside a slowdown count while they lie clearly above the quickest pace | 16.6; 8.9 ms |
| | | | The added time costs as much for its length as the measured time does | 17.6; 9.2 ms |
| | | | The error of the quickest pace is not taken off | 18.4 ms, which still misses; held |

The last two changes were made for those two seeds, so they prove little. `real::ranges_hold_planted_faults_of_which_the_table_has_only_a_part` has the three that are held,
and `moving::twins_of_a_slowdown_that_begins_in_quick_steps_and_one_that_follows_are_both_in_range` builds both truths.

On fresh seeds 148000000..148000029, in the same three traces, all 90 faults are named, 80 are priced and 86 held. The counts are the same without these changes, and were taken before the last of them.
Not held are 148000018 on LAMMPS with 8 ranks, which is of the kind of 144000009, and 148000006, 148000015 and 148000019 on MITgcm. Those have 12 steps.

**Two of those, traced.** In 148000006 a rank shares its core, and two fifths of its detours fall within calls. Those are a finding of calls, "most of all on rank 7", which the benchmark does not count as that rank's.
In 148000015 four of twelve ranks turn slow. The lightest of them goes into the uneven load, and then holds up the replay without the other three. 148000019 is held in a repeat with 0.7.0.
Neither was mended. The same repeat showed [two faults that the new readings had made worse](turn-takes-more-than-its-steps.md).

**Still open:** those, and 144000009. Besides, 144000003 and 144000023 on LAMMPS with 4 ranks are not named.

**Expected failure.** `tests/known_issues/explanations/gains-mispriced.real.py` plants seed 144000009.
