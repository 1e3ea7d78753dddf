# `watch` took output at uneven intervals for a fault

**Found by** the model that wrote [excerpts](../watching-excerpts.md).

**It showed** in a job that marks its steps and has over 3 million events. Rank 0 writes for 500 ms in eight of 320 steps, 19 to 52 steps apart.
A look at the last of those listed a fault, and `diagnose` on the same steps of a snapshot listed none.

**Cause.** `diagnose` compares a step with output to its likes, and an excerpt had left those out. Only steps that are long at a fixed period were set aside.

**Fix.** An excerpt keeps up to eight earlier steps that were about as long as a judged one (`excerpt/src/long_steps.rs`). Three give a rare region its usual length, and eight make like stalls the run's noise.
They are spaced unevenly in the excerpt, or stalls of all ranks would pass for a rhythm. A pilot that has passed over an old job's middle reads all of rank 0 once such a step comes.
If the likes make the excerpt too large, the job gets a snapshot. Setting all long steps aside was rejected, since that hides stalls.

**Tests.** `output_at_uneven_intervals_is_no_fault_and_stalls_as_long_are` and `uneven_stalls_of_all_ranks_pass_for_no_rhythm_in_an_excerpt` in `crates/excerpt`.
