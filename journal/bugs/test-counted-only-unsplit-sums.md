# A test of callbacks failed now and then

**Found by** CI, which refused a whole batch of fixes for it: `a_collective_in_an_attributes_callback_is_recorded_wherever_that_runs` counted 4 sums of 10 on one rank.

**Cause.** The test was wrong. In its last case a second thread exchanges messages meanwhile. A call that overlaps another thread's is split into its post and its wait, so that sum is an `iallreduce`.
On two busy cores, one of six recordings had nine `allreduce` and one `iallreduce`, and none lacked a sum.

**Fix.** The test counts both forms, still demands exactly ten, and now also checks that every request ends once.

## Another, under heavy load

`restores::clients_with_the_new_token_pass_by_an_old_majority_that_was_only_paused` once found a majority just after it had paused two servers of three, with a load of 170 on 32 cores.
By reading, the answer was true: a process stops only once one of its threads has had a core and taken the signal. The tests' `signal` now waits until it has.

## A third, on two cores

`the_profile_of_the_critical_path_…` demands a sample in `dot`, which had work for only five to eight, and so had none in one run of 20. It now has four times the work, and `stencil` twice. Both are still far shorter than the time between samples, and no assertion has changed. A second reader (a model) accepted that, and noted that the longer path widens the 8% allowed to the other functions.
