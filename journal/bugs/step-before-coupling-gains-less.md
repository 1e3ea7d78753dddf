# A step that ends just before a coupling gained too little

**Found by** the judge's checker, in seeds 135002581 and 135002781 without their marks. 0.6.0 has it too.

**Showed as** "removing that gives back 5.886 ms" of a step that is 7.168 ms shorter in the replay.

**Cause.** A trial stops at the first cut, and moves all later times with it. A step whose last rank left it at the very time of the cut counted as later. Without the stall, the other model comes last to the cut, which so moves less than the step's end.

**Fixed.** Only a step that goes on beyond the cut moves with it (`blame/src/why/trial.rs`).

**Test.** `judged::a_step_that_ends_before_a_coupling_gains_without_waiting_for_the_other_model`.
