# A gain that another group outlasted was blamed on start-up

**Found by** a model that acted as a user, in a browser.

**Showed as** a note that start-up kept the total the same, after a what-if that shortened only the quicker of two step groups.

**Cause.** The note came whenever group 0's mean step fell and the total did not.

**Fixed.** With several groups it says only what is true in any case: the run ends with its last group, and no step holds start-up or shut-down. It names `compare --group`.

**Test.** `steps::a_gain_that_another_group_outlasts_is_not_blamed_on_a_late_start_up` in `crates/cli`.
