# layout-is-wrong

**Found by** a tester (a model) that had not written the code.

**How it showed.** With recordings of 60 and 6 steps and a long first step, the "best" split was three times slower than the best. Output servers' MPI-IO did not scale: 766 ms for a true 273. A node that was 60% slower was taken for how its model scales. A model on the ranks of two others was scaled with each one's size. The sentence counted 5 s of start-up as steps. `--ranks 4294967295` was taken.

**Cause.** A component had one sum of compute and one of calls, from its busiest rank, multiplied by the ratio of the recordings' steps.

**Fix.** Its time is divided into [parts](../layout.md#parts), each with its own curve and clause.
- Recordings are compared in the steps that both have. The first step stands only for itself.
- File calls scale by `--slow-io`.
- A region in which several components' ranks take the same time in every recording is scaled with the sum of their ranks.
- Whole nodes that are a tenth slower than all other ranks are taken out if another recording has none. They may also be a heavy part of the work, so a note gives both readings, and that recording's miss widens the range. Large delays are named.
- The 96 largest delays of the replayed recording keep their length. Scaled with their component, they made a real job on a busy machine get the wrong split.
- The sentence and the miss are of the steps alone. More ranks than a trace can have are refused. The run is submitted for the trace that was read, and not by its name.

**Cost.** One more replay in the last batch, and the shares of each region's steps in memory.

**Tests.** `crates/cli/tests/cli/layout.rs`: `a_long_first_step_counts_once_and_start_up_is_no_step`, `file_calls_scale_too`, `a_stall_in_the_replayed_recording_keeps_its_length`, `a_slow_node_in_either_recording_is_taken_out_and_named`, `a_model_on_the_ranks_of_two_others_scales_with_their_sum`. No test races a name's reuse.
