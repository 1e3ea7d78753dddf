# A late stall was cut off, or split one model into several

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with real MPI jobs.

**It showed** in a row of six ranks with halos. Rank 0 stalled for 1.5 s in step 50, and the job was killed after step 52. The trace ended with step 49, and had no fault.
Without marks, rank 0 got three steps for each of the others', and the stall was in "step 150".

**Cause.** Ranks that did not end a step together were cut at the first time at which any of them ended its last. Models were told apart by times alone.
Found steps were matched by their mean length, which the stall had tripled.

**Fix.** The survey of a cut trace notes in which steps a rank deals with each partner. `graph/src/steps/models.rs` joins ranks that have both sides in the same steps, and such a model
ends when its last rank ends its last common step. Without marks, uneven pieces of a rank's regular loop no longer fit, nor does a block of compute that also comes in start-up, or a mark that misses the first steps.
A first version dropped that block only where its rounds had the same calls, so on some ranks and not on others, which split a pipeline again.

**Tests.** `killed::a_stall_whose_wave_has_not_reached_all_ranks_is_kept` and `a_rank_that_stalls_or_lags_gets_the_steps_of_the_others_without_marks_too` in `crates/graph`.

**Cost.** Surveys of snapshots and `--partial` traces visit each message once more, and keep up to 64 entries a rank. That was not timed.
Without marks, a stall within a step or two of the kill may lie "after the last step".
