# One interrupt in a polling loop of two regions made it work

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**Showed as** 3.5 ms back for the removal of a stall of 100 ms, if the test lay in a function of its own and an interrupt of 20 us hit its caller.

**Cause.** Only the last block of a tight pause counted as the loop's region.

**Fix.** All blocks of the latest tight pause do. Compute in any other region is still work.

**A first attempt** stopped there, and a second tester (a model) showed that it swallowed a task of 30 ms in an event loop that enters its tasks' region in every turn.
A second attempt kept only tasks of over a quarter of the loop, and a third tester (a model) showed shorter ones.
A third kept those of 100 us or more, and a fourth tester (a model) showed one of 90 us.
Now any such block stays work if the success follows within its length or 100 us, as in 0.5.0, and a long one elsewhere in the loop widens the range.

**Tests.** `a_spin_from_nested_regions_…` and `a_long_task_that_ends_a_spin_…` in `crates/graph`, and `a_long_block_amid_a_spin_may_be_work` in `crates/sim`.

**Cost.** Not timed.
