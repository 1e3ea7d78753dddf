# A killed job lost its slow rank

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with real MPI jobs.

**It showed** where ranks may drift apart: in a pipeline, or with a sum in every 50th step. One rank of four took twice as long. `diagnose` found no fault, "a slower network" or "ordinary work".

**Cause.** At any one time the slow rank had fewer steps, so it became a step group of its own, with no peers.

**Fix.** [The same as for a late stall](late-stall-splits-one-model.md): all ranks of a model end with one step.
An output server without steps still ends at a time, and keeps the faster ranks' later sends. Those hid most of a gain: 94 to 148 ms for a stall of 1.5 s.
So the range now reaches all that was lost, [as it does beside another model](cut-ensemble-hides-stall.md). `gain_ns` stays what its flags take off this trace.

**Tests.** `several::nor_does_a_rank_without_steps_that_goes_on_to_that_end` in `crates/blame`, and `killed::a_rank_or_an_ensembles_member_that_lags_ends_with_the_same_step_as_the_others` in `crates/graph`.

**Cost.** What faster ranks did after that step is left out, with any stall of theirs.
