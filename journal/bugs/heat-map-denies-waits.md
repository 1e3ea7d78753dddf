# A click on a wait said that the rank did not wait

**Found by** a tester (a model) that had not written the code.

**Cause.** The page looked for a waiting bar in a timeline of the cell. In a long cell, short waits are merged into bars of compute.

**Fix.** A timeline also gives each rank's `longest_wait`, which no merging hides. More columns would only have moved the limit.

**Test.** `sums::a_wait_that_is_merged_…` in `crates/blame`.
