# Fixes of exchanges broke answers

**Found by** a tester (a model) that had not written the code.
0.7.0 had the first four right, and came close by luck on the last. They came with [the new definition of an exchange](../exchanges.md). The tests are in `exchanges` of `crates/cli`.

## An overlap of a merge stopped at the step's end

**Seen.** Where the merged halo ends its step, `--merge every=4 --overlap` gave the merge's own 392 ms, for a true 347.

**Cause.** A merge learns of the step's end at the next step's first entry, and puts its closing wait there. The overlap took that for a call of a later step, and waited before it.

**Fix.** That wait counts in its exchange's step. **Test:** `a_merged_exchange_that_ends_its_step_is_overlapped`.

## Work between two directions was hidden whole

**Seen.** One recorded function exchanges in x, works, and exchanges in y. `--overlap share=10%` gave 806 ms for 890.

**Cause.** No peer came again, so the work was marked as within an exchange, and an overlap never divided such a block.

**Fix.** It divides every block after an exchange's last wait. **Test:** `recorded_work_after_a_last_wait_is_divided`.

## Output steps moved every wait

**Seen.** Every fifth step writes output for 100 ms after its halo. `--overlap share=20%` gave 2,237 ms for 2,181.

**Cause.** The share of the work that lies before a step's end was the mean of 0% and 87%, and so right for no step.

**Fix.** The plan keeps a histogram, and has a usual share only if nine in ten lie within 15 points. Otherwise each block is divided, as in 0.7.0.

**Cost.** In such a job the total is exact, but a block's rest counts in the next step. **Test:** `steps_with_output_do_not_move_the_waits_of_the_others`.

## Tagged swaps were paired

**Seen.** With the iteration as the tag of a recorded `MPI_Sendrecv`, `--overlap` gave 503 ms for 520. In a chain, the end ranks had half as many exchanges as the others, and `--merge` gave 692 for 521.

**Cause.** Two swaps with one peer and other tags were one exchange, whatever lay between them.

**Fix.** That rule is gone. [Lengths](exchanges-are-misread.md) later took its place. **Test:** `recorded_swaps_with_one_peer_are_apart_whatever_their_tags`.

## Late waits for sends gave a false deadlock

**Seen.** Even ranks call `MPI_Isend` and `MPI_Recv`, odd ones the reverse, and all wait for their sends at the step's end. `--merge every=2` was refused.

**Cause.** A post made an exchange forget that it had received. Odd ranks had one exchange a step, and even ones four.

**Fix.** After a receive, sends and work, a receive that answers none of those sends begins a new exchange. [A rank that only sends](pipeline-gives-a-false-deadlock.md) needed more.
**Test:** `sends_may_be_waited_for_at_the_steps_end`.

## Two more

The tester's executor gave the truth for 19 styles of halo, as tables and as recordings, with and without a sum in each step: 152 overlaps and merges. Three were still further from it than 0.7.0's.

| Job, with no sum | Change | True | 0.7.0 | Then |
|---|---|---|---|---|
| A consumer posts a step's receives first, and waits for each after work (both forms) | Overlap | 347 | 347 | 330 |
| A [pipeline](pipeline-gives-a-false-deadlock.md), as a table | Merge | 446 | 446 | 469 |

The first makes the same calls as a halo that unpacks between its waits, which 0.7.0 misread. It is now [told apart](exchanges-are-misread.md) by sending nothing, and the pipeline by its receivers.
