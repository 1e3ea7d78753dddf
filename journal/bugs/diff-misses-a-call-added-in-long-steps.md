# `diff` called work new when a call was added only in long steps

**Found by** a tester (a model) that had not written the code.

**How it showed.** Each fifth step has 40 ms more work, and the new run adds a sum after it. `diff` said that the ranks "computed 80% less" and had 8 ms of "new work". No work had changed.

**Cause.** A call in a fifth of the steps could take only a fifth of the other regions' compute, as if all steps were alike.

**Fix.** It can take what those regions have in their longest fifth of steps. Where steps are alike, that is the same.

**Cost.** A sort of those regions' steps, for each region that may have taken work.

**Test.** `divided::a_call_that_is_added_only_in_long_steps_makes_no_work_new` in `crates/diff`.
