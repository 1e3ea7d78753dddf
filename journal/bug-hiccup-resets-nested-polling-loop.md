# One interrupt in a polling loop of two regions made it work

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**Showed as** 3.5 ms back for the removal of a stall of 100 ms, if the test lay in a function of its own and an interrupt of 20 us hit its caller.

**Cause.** Only the last block of a tight pause counted as the loop's region.

**Fix.** All blocks of the latest tight pause do. Compute in any other region is still work.

**Test.** `a_spin_from_nested_regions_…` in `crates/graph`.

**Cost.** Not timed.
