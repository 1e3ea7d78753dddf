# Work between thousands of failed polls was a wait

**Found by** a tester (a model) that had not written the code. A rank worked through 8,000 items of 100 us a step, with an `MPI_Test` after each, and none succeeded. Halving its compute gained 12% for a real 49%, with no range, and `profile` gave MPI 77%. With 2,000 items all was right. 0.7.0 has it too.

**Cause.** The build holds a loop's calls until it knows how that ends, but at most 4,096. It then merged them into one poll, which nothing undid.

**Fix.** It adds up the compute in what it merges. If no success follows, and that is most of the time, the merged call becomes one block of compute in the region that had most.

A second tester (a model) showed that this broke a wait which sleeps between 2,100 tests and then blocks: +57% for a real 1%. So a merged loop that ends in a wait is joined to it, and its range reaches to work.
The same tester found that the block ended at a multiple of 2,048 items, so that a rank with 1% more work "computed 100% longer". It now has the whole loop. Ranks on both sides of 2,048 items still differ in kind.

**Not taken.** Holding all calls has no bound. Leaving such loops unmerged would turn every long wait that sleeps between polls into work.

**Cost.** The polls' own time in that block counts as work, and a stall within it is not placed more closely than the block.

**Test.** `ends::pieces_between_polls_of_which_none_succeeds_are_work`, in `crates/sim`.

## Left (open)

Work in pieces of under 10 us between polls is still taken for the loop's own bookkeeping, with no range. A rank with slack then seems to hold its peer up: halving it "gains 28%" for a real 0.
The samples of a recording show that work, but the build does not read them. Giving every such loop a range would widen those of all jobs that spin. No fix has been tried.
