# `diff` called old work new, and priced steps that it left out

**Found by** a tester (a model) that had not written the code. **Both are fixed.** A third false cause, [after expiry](expired-stalls-get-a-false-cause.md), has its own page.

## One added call

A barrier between a program's compute and its exchange gave "+96%: new work before the barrier" and "-86%: 99% less before the exchange".

**Cause.** The recorder names compute after the call that ends it, and `diff` paired only regions that one run lacked.

**Fix** (`diff/src/divided.rs`). A *taker* is compute before a call that only one run makes, or makes more often and after longer pieces. A *giver* is compute before another call that is shorter in that run. If both have 1% of a step, all of them are compared as one region, and a note lists them. More pieces of the same length are still more iterations.

A summary has no order of calls, so it cannot say which giver a taker took from. Pairing them by equal times was not built, since it fails as soon as the work also changed its pace.

A tester (a model) broke the first form of this twice. Any giver of 1% was joined with any taker, so 6 ms of new output beside work that was 1 ms quicker became "24% longer" in that work. And a region with fewer iterations was a giver. Now a taker is joined only if the givers can have given half of it, on the same ranks and in the steps that have it, and a giver with another count of pieces must have shorter ones.

**Cost.** If a call is added and the work around it also gets over twice as long, the part before the call is still called new. Where a run both adds a call and really makes other work quicker, the finding has only their sum.

**Test.** `divided::` in `crates/diff`.

## A stall in the further steps

With 5% more work and a stall in a step that the old run lacks, the work was priced ten times too high.

**Cause.** Its replay takes a share off the region in all steps, and so took that share of the stall too.

**Fix.** If the steps that are left out took 1% of the run more than their like, every replay of that run first takes their delays out, and gains count from there. Subtracting the stall's share afterwards was not built, since stalls hide each other.

**Cost.** One more replay. Against an expired trace such replays each read a table of their own.

**Test.** `lengths::a_stall_in_the_steps_that_are_left_out_is_in_no_price` in `crates/diff`.
