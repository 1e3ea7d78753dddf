# `watch` counted a model's own work as lost

**Found by** a tester with programs of its own (a model) that had not written the code. Two models that couple only at the end, with one stall of 3 s, had "lost 9.991 s".

**Cause.** The model that ended last was a bottleneck, and `--steps` counted all that its mend took off that model's own steps.

**Fix.** With `--steps`, a whole group's work is a bottleneck only if another group's steps gain half as much as its own.

**Test.** `several::a_models_own_work_is_no_loss_of_its_steps`.

**Cost.** Not measured. One more replay of those steps for each such bottleneck.
