# A fault on a rank that is slow anyway went unnamed, or lowered the loss

**Found by** the project's own records.

**How it showed.** Five stalls of 12 ms on a rank that is 60% slower had no finding. And when two more of six ranks got
slower, which cost 30 ms, `lost_ns` fell from 94 ms to 0.

**Cause.** A slow rank's finding took in all its hits that came in an eighth of its steps, or were under 2.5 times its
loss in each. And slow ranks needed a gap of 12% above the heaviest other rank, which one mildly slow rank bridged for
all.

**Fix.** Hits stay a finding of their own if they are worth a line, come in under a third of the steps, and are 1.5
times the rank's loss in each. Where the other ranks' loads lie within 12%, the gap is measured from their middle, [if there is one](travelling-load-is-always-slow.md).

Ranks that are 50% and 80% slower gained 187 and 120 ms, the first behind the second. When the first became 95% slower it gained 57 ms, and the unchanged
one led with 320 ms behind it. But both lose those 320 ms, and its flags mend both. So a hidden slow rank's finding that would be listed clearly ahead of the
slower ranks' now names them too. They keep their own finding for what they lose beyond it. One finding for both was not made, since it would not say what the slower one alone costs.

A rank's losses are divided at gaps between their sizes. In the 4-rank LAMMPS trace, ten steps at an odd pace bridged the gap, so `--slow-compute rank=3,step=1143..1508,by=146%` was reported for steps 1..2466.
Stretches that are alike now count with the mean of their steps. That mended four planted faults, two of them in seeds that nothing was adjusted to.

**Left.** There is still a bar for "slow", so a rank that crosses it moves `lost_ns` by all its excess. The recordings in which these
were first seen were not at hand, so the prices that were far off there, and that of a slow output server, were not
scored again.

A fault on the lightest ranks also raises the yardstick, so `lost_ns` can still fall: from 131 to 124 ms when loads of 100,
100, 100, 104, 111 and 135 become 122, 142, 100, 104, 111 and 135. The later trace does not show that two ranks had been quicker.

A stretch on a rank that is slow on and off anyway still shares one finding with those other stretches, if part of it is about their size.
So `--slow-compute rank=3,step=689..1380,by=64%` is reported for steps 1..2466.

**Test.** `real::a_far_slower_stretch_of_an_unsteady_rank_is_a_finding_of_its_own`, `books::stalls_of_a_rank_that_is_slow_anyway_are_a_finding_of_their_own`,
`books::more_slow_ranks_add_to_the_lost_time_and_hide_none` and `books::the_slowest_rank_is_in_the_first_finding_and_gains_more_for_getting_slower`.

**Cost.** None in speed. In seed 50086 of `diagnosed`, such stalls are now named apart, and their slow rank is priced
10.3% too high. A finding that is behind another may have that one's ranks too.


**Outcome: fixed, and a stated limit.** In [the loss table](../loss-table.md) a level and the delays above it are separate
entries. `lost_ns` is measured from the peers' median, which the evidence states, so a fault that raises the median can still
lower it. That is in the manual's limits. Tests:
`real::a_fault_on_a_rank_that_is_slow_on_and_off_has_a_finding_within_its_steps`,
`books::lost_time_is_what_the_slowest_rank_takes_beyond_the_median_that_is_stated`.

**Then.** Seed 61004 of `benches/planted.py` (`rank=3,step=1105..2078,by=36%` in the LAMMPS trace with flushes) still vanished, into `imbalance`.
That machine's cores change between two paces, so the median of four ranks jumps. Three things went wrong:

- A rank's losses were divided by size first. The fault's sizes mingle with the rank's own, and span a factor of seven with the program's rhythm.
  Now `stretches.rs` first looks in time, for a run of steps that nearly all reach some size and that is twice as long as the rank's other spells.
  Sizes are taken without the rhythm, and only as far as the rank's own time rose.
- Two ranks whose own time never changed had delays whenever the median fell. They, and the rank's own other lines, counted as "many ranks lose as much".
- A slow rank's finding took in every line that was smaller than its level. One that has steps of its own and is worth a finding now stays apart.

Seeking stretches within stretches without limit cut a fault into up to ten findings. Judging an edge by the table's
means, and not by single steps, cut a steady ramp into three. Letting a clean step cost two slow ones, and not four, bridged the gaps to the rank's own spells.

**Outcome: fixed.** A finding has only the steps in which the rank lay above its peers: for seed 61004, steps 1382 to 2073 and 85 of 104 ms.
Test: `moving::a_stretch_on_a_rank_that_is_slow_on_and_off_is_named_with_its_steps`, which takes other seeds from `RIPPLECAST_UNSTEADY`.
