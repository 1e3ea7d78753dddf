# A slow rank's flags mended a step that its finding left out (fixed)

**Found by** the judge, on seeds 130000000..130004999. In 130004057, a rank is slow "in 234 steps of 0..236". The flags also take 39 us off step 11, which is not among those, of a gain of 419 ms.

**Cause.** A finding's steps leave out its level's lulls, but `--mend of=levels` takes off what is left of the level in a lull.

**Fixed.** The flags list the stretches in which the levels hold, and no longer just their first and last step. The finding's steps and ranks are read back from the cells that the flags select.
See [one set of cells](../findings-of-one-set-of-cells.md).

**Test.** `judged::a_slow_ranks_flags_leave_its_lulls_alone`. The checker holds every judged program to the same.
