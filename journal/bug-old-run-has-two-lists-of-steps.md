# After an upgrade, a run's unusual steps depend on earlier questions (open)

**Found by** the fault harness, once [it knew two models](bug-upgrade-check-knows-one-model.md).

**How it showed.** `steps` of a run of 0.5.0 called step 0 unusual, which neither release does for that timeline. After a `why` of the run it would not have.

**Cause.** Only questions that need detail have the run's scenario run again. Until one comes, `steps` judges by the steps' lengths alone. Its times are right either way.

**Failed attempt.** `steps` had the scenario run again too, unless the disks were full. A tester of that fix (a model) made it hang on two full disks of three, where the summaries answer at once. That was worse, so it was undone.

**Way round.** Ask `stalls` of that run first.

**Expected failure.** `tests/known_issues/cluster/old-run-has-two-lists-of-steps.py`.
