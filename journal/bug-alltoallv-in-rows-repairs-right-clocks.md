# Right clocks are repaired after a sparse all-to-all (open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** "clocks disagreed", and a repair of 300 us, where two rows exchange within themselves through the world's `MPI_Alltoallv`. 0.5.0 was right.

**Cause.** Equal totals count as [a dense exchange](bug-alltoall-clock-loses-edges.md), which no member can leave early.

**No fix was tried.** The earlier bug took only a plain `MPI_Alltoall` and a slight skew, so its fix stays.

**Expected failure.** `tests/known_issues/explanations/alltoallv-in-rows-repairs-right-clocks.py`.
