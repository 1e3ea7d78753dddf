# `diff` called work new when a call was added only in long steps

**Found by** a tester (a model) that had not written the code.

**How it showed.** Each fifth step has 40 ms more work, and the new run adds a sum after it. `diff` said that the ranks "computed 80% less" and had 8 ms of "new work". No work had changed.

**Cause.** A call in a fifth of the steps could take only a fifth of the other regions' compute, as if all steps were alike.

**Fix.** It can also take what those regions have lost in the very steps that have it, beyond what they save in the others. Steps are paired by their places in the runs.

**Failed attempt.** Their longest fifth of steps joined a new output in short steps with what all steps had saved.

**Cost.** A pass over those regions' steps, for each region that may have taken work.

**Tests.** `divided::a_call_that_is_added_only_in_long_steps_makes_no_work_new` and `new_work_is_not_joined_with_what_other_steps_save` in `crates/diff`.
