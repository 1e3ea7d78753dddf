# `waits` charged a rank's second stall to the region of its first

**Found by** a tester of the core (a model) that had not written the code, who compared the answers of clusters of several sizes.

**How it showed.** One of 4,096 ranks stalled 300 ms in `io` in step 1, and 250 ms in `physics` in step 6. On one machine, `waits --steps 6` charged all
the waiting to `io`. Five servers charged `physics`. It was in no release.

**Cause.** A wait went to the region of its cause's largest overrun since that rank last waited. After a cut, or on a rank that is always last, that reached
back to the run's start. A server's share of a task holds only its own steps' overruns, so the answer followed the sharing.

**Fix.** The search ends at the last cut, which every share has. Of the overruns that are about as long as the delay, it takes the latest.

**Test.** `sums::a_ranks_second_stall_is_not_charged_to_the_region_of_its_first` in `crates/blame`.

**Cost.** None.
