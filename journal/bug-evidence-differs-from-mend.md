# Evidence, or the bound, is a little off (open)

**Found by** the judge's checker, in about one random program in 200, and in 5 of 12 real traces.

**It shows** in three ways. Gains were exact in all of them.

- A scenario takes less off a cell than its evidence's `excess_ns` says: mostly 3 to 12% less, in cells of several pieces, and once 25%.
- In the replay of `lost_scenario`, a cell lies over the stated bound: by 3 us in a LAMMPS trace, and by up to 1.9 ms in random programs.
- Rarely, a `piece` reference is not what the checker takes for a usual piece (HPCC), or an `imbalance` cause of `why` has no evidence.

**Cause.** Not traced. The first may come from shortening only some of a cell's pieces.

**Test.** `known_issues::evidence_differs_from_mend` in `blame` is the expected failure for the first. Seed 30000712 of `RIPPLECAST_DIAGNOSED` showed the second.
