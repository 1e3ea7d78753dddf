# A new fault hid in an uneven load (partly fixed)

**Found by** a tester (a model). Sixteen ranks with four fifths of the greatest load turned 55% slower, and set the length of every later step. `diagnose` said "No rank stands out as a fault".

**Cause.** It needs a load that moves. Other steps then have delays half as large, so those of the fault were taken for the load.

**Fixed.** Ranks that pass the [ceiling of the load](denials.md#uneven-load) are a finding with a price. The sentence is gone, since an uneven load may always hold slow ranks.

**Open.** Of 24 hand-made jobs, 20 are named and priced. In two, a deep wave passes through all ranks every 40 steps, and the slow ranks are only part of the imbalance.
The likely cause, which was not tested, is that the ceiling is measured above the median, which itself swings with such a wave. In two whose loads are drawn anew in every step, the finding lacks two of the ranks and half of the price.
No answer denies the fault in those. The expected failure is `moving::ranks_that_pass_the_crest_of_a_deep_and_quick_wave_are_named`.

**Tests.** `moving::ranks_that_pass_the_crest_of_a_moving_load_are_named_and_priced` and `judged::a_late_fault_under_a_travelling_load_is_found_and_priced`. The judge draws such jobs from seed 139000000 on.
