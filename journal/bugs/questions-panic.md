# `why` and `stalls` panicked after `--remove-stall` with `--balance`

**Found by** a tester (a model) that had not written the code. If the removed stall lay in several events, every `why` about a one-event delay of that run failed with "a model is measured before it is used". 0.6.0 had it too. **It is fixed.**

**Cause.** To price an origin, a walk goes on under the run's scenario plus that removal. This is a new model. `Walk::step_in` measured the cuts of the run's own model, and then balanced the new one, which reads its cuts. Without a balance the engine measured them later, which hid the mistake.

**Fix.** The walk measures the model that it steps with. The other callers of `balanced_in` were read, and all measure first. It costs nothing, since the engine did the same work a moment later.

**Test.** `combined::a_second_stall_is_named_after_the_first_is_removed_and_the_load_is_balanced` in `crates/cli`, which fails with 0.7.0.
