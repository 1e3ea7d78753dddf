# A slow rank's flags mend a step that its finding leaves out (open)

**Found by** the judge, on seeds 130000000..130004999. In 130004057, a rank is slow "in 234 steps of 0..236". The flags also take 39 us off step 11, which is not among those, of a gain of 419 ms.

**Cause.** A finding's steps leave out its level's lulls, but `--mend of=levels` takes off what is left of the level in a lull.

**No fix was built.** Listing every lull with any excess could date a rank that turned slow from its first step.

**Test.** The expected failure is `judged::slow_ranks_flags_mend_a_lull`.
