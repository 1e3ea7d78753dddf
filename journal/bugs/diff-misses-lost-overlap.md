# `diff` found no cause where overlap was lost

**Found by** a tester (a model) that had not written the code.

**Showed as** 13% slower and "No cause of that was found", where a halo of 2 ms was no longer hidden.

**Cause.** A rank's time counts each transfer at its fitted cost, hidden or not, so both runs had the same sums.

**Closed: fixed.** The sums overfill the steps by what is hidden. Where that differs, both runs are replayed without the region's transfers. The cause is `overlap`, at 1.986 of 2.008 ms. See [the design](../diff-common-steps.md).

A halo that ranks poll for still showed as slower `transfers`, since polling was looked at before whether the other run hid the flights.

**Tests.** `order::a_halo_that_work_no_longer_hides_is_lost_overlap` and `order::a_polled_halo_that_work_no_longer_hides_is_lost_overlap` in `crates/diff`.
