# After an upgrade, a run's unusual steps depended on earlier questions

**Found by** the fault harness, once [it knew two models](bug-upgrade-check-knows-one-model.md).

**How it showed.** `steps` of a run of 0.5.0 called step 0 unusual, which neither release does for that timeline. After a `why` of the run it would not have.

**Cause.** Only questions that need detail had the run's scenario run again. Until one came, `steps` judged by the steps' lengths alone.

**Fix.** `steps` has it run again too, unless the disks have no room. Lengths alone still decide for a run whose timeline the new model does not give.

**Test.** `upgrade::the_steps_of_a_released_run_…` in `crates/cli`.

**Cost.** The first `steps` of an earlier release's run waits for its trace's rebuild and for one run. That was not timed.
