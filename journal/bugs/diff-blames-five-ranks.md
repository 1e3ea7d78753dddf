# `diff` blamed five ranks for the pauses of all

**Found by** a tester (a model) that had not written the code.

**Showed as** a price of 30% with the words "2.605 us more a step" on five ranks, where all 64 paused out of step.

**Cause.** The words and ranks went by the change of time spent, which was noise. On eight ranks the change was too small to be priced at all.

**Closed: fixed.** Time that only moved into delays is priced by those delays, and told by them: all ranks, with 600 us a step apart from their peers. See [the design](../diff-common-steps.md).

**Test.** `order::pauses_that_fall_out_of_step_are_those_of_all_ranks` in `crates/diff`.
