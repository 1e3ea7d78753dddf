# After an upgrade, a run's unusual steps depended on earlier questions

**Found by** the fault harness, once [it knew two models](upgrade-check-knows-one-model.md).

**How it showed.** `steps` of a run of 0.5.0 called step 0 unusual, which neither release does for that timeline. After a `why` of the run it would not have.

**Cause.** Only questions that need detail have the run's scenario run again. Until one comes, `steps` judges by the steps' lengths alone. Its times are right either way.

**Failed attempt.** `steps` had the scenario run again too, unless the disks were full. A tester of that fix (a model) made it hang on two full disks of three, where the summaries answer at once. That was worse, so it was undone.

**Fix.** No step is marked by its length alone. `steps` has the scenario run again, but waits at most 10 s, and not at all once a job of the trace is set back, as on full disks.
Without detail it gives the times, marks nothing, and says why in `unmarked`. That field is new, since clients of 0.5.0 could not read a null `unusual`.

**Test.** `upgrade::the_steps_of_a_released_run_are_marked_…` in `crates/cli`.

**Cost.** That wait, and the rebuild that it starts. With two full disks of three, the first answer took 3 s and the next five under 0.1 s. A run whose timeline this model cannot repeat has no marks any more, not even for a plain stall.
