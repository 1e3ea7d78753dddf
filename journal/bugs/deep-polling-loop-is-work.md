# A test five regions below its loop was never waiting

**Found by** a tester of the clients (a model) that had not written the code. 0.5.0 has it too.

**Showed as** 4.5 us back for the removal of a stall of 105 ms, with no range, in a table.

**Cause.** A pause could hold eight calls, however short, and each level gives two.

**Fix.** It may hold 512, if those after the eighth are under 10 us or in the loop's own regions.

**Test.** `a_spin_from_nested_regions_…` in `crates/graph`.

**Cost.** Not timed.
