# A new fault hid in an uneven load

**Found by** a tester (a model). Sixteen ranks with four fifths of the greatest load turned 55% slower, and set the length of every later step. `diagnose` said "No rank stands out as a fault".

**Cause.** It needs a load that moves. Other steps then have delays half as large, so those of the fault were taken for the load.

**Fixed.** Ranks that pass the [ceiling of the load](../denials.md#uneven-load) are a finding with a price. The sentence is gone, since an uneven load may always hold slow ranks.

**A deep wave.** Of 24 made-up jobs, 20 were then named and priced. In two, a deep wave passes through all ranks every 40 steps, and the slow ranks were only part of the imbalance.
The ceiling was measured above the median, which swings from 6.4 to 7.8 ms with that wave, so a steady crest of 10 ms seemed to reach 11.2. If that measure finds nothing, loads are now taken as they are.
A slowdown of all ranks would pass that ceiling too, so the heaviest load must rise by half as much again as the mean one.

Measuring from the mean was tried first. The fault lifts the mean too, which left a gap of 11% for a bar of 12% in the job with more scatter.

**Flags that left a rank out.** The judge's 140001419 and 144000443 were missed though the ceiling found their ranks. The flags selected delays by size, and in the first the band ended just below one rank's, so mending gained nothing.
Ranks that pass the ceiling now have all their delays in those steps mended.

**A load that leaps.** If each rank is drawn to be either light or over three times as heavy, ranks that passed the heavy ones by 24% were not named.
The table's bar for a delay is then over twice the median, so they have no entries, and the ceiling saw only entries.

They do show as a stretch of steps that are longer than all others, even in a replay without the table's entries. The cells of up to 32 steps in it and beside it are then read again (now `diagnose/turned_slow.rs`),
and the ranks that pass the heaviest load are priced against their own earlier pace. A job without such a stretch pays nothing, so this was chosen over keeping each step's heaviest ranks in the table.
Where all ranks turn slow the heavy ones pass the ceiling too, so none is named if the mean rose as far. Asking whether the other ranks rose failed under a deep wave, since those are the ranks in its trough.

**Slower by 20% to 30%.** A second reader (a model) showed that both searches needed one stretch that lies wholly above all other steps, with 16 of 64 ranks that turn slow in step 60 of 120.

| Load | Slower by | True cost | `diagnose` said |
|---|---|---|---|
| A wave that passes all ranks every 31 steps | 20%; 30% | 4.2%; 6.8% | Only an imbalance of nearly all ranks |
| Drawn anew in each step, from 40% to 100% | 20%, on four seeds | 7.5% to 8.0% | Slow by 3% to 13% "throughout", for 3.4% to 5.1%, in a range that misses |

[A search for change points](../ranks-that-turn-slow.md) has replaced the reading of cells above, and both are now one finding with the right ranks, steps and price.

**Still open.**

- Where work is dealt out anew within a few steps of the fault's start or end, the fault can be misdated or underpriced. So can that of one rank among eight under a wave or a drawn load. That page has the rates.
- The table's own search can still add sound ranks to a fault under such deals (seed 38 of that test).
- Only `diagnose` has the search. `why` and `stalls` still go by the table's levels, which under a drawn load can be of the whole run.

The expected failure is `moving::ranks_that_turn_slow_just_before_a_deal_are_dated_and_priced` in `crates/blame`.

**Tests.** `moving::ranks_that_turn_slow_under_any_moving_load_are_named_dated_and_priced`, `moving::ranks_that_set_the_length_of_only_some_steps_are_one_finding_with_its_first_step`, `moving::ranks_that_pass_the_crest_of_a_moving_load_are_named_and_priced`, its like for a deep and quick wave and for loads that are drawn anew in every step or leap, `moving::no_rank_of_such_a_load_is_named_if_none_or_all_turn_slow`, and `judged::a_late_fault_under_a_travelling_load_is_found_and_priced`. The judge draws such jobs from seed 139000000 on.
