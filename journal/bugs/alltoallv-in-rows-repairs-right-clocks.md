# Right clocks are repaired after a sparse all-to-all

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** "clocks disagreed", and a repair of 300 us, where two rows exchange within themselves through the world's `MPI_Alltoallv`. 0.5.0 was right.

**Cause.** Equal totals count as [a dense exchange](alltoall-clock-loses-edges.md), which no member can leave early.

**Two truths.** A dense exchange under a clock that is 300 us off gives the same rows, and a trace does not name the peers. Where only such collectives end too early, the health report
no longer says that the clocks disagreed. It gives both readings, says which is taken, and names `--keep-clocks` for the other.

**The repair stays the default,** since rows that never meet would hardly keep their distance turn after turn. Refusing the import was tried, and a tester (a model) showed that it refused sound traces.

Another tester (a model) showed that barriers can decide. If the members leave those far closer together, early and late in the job, the clocks are kept (`clocks::barriers_vouch_...`).

**Test.** `clocks::a_wrong_clock_and_an_exchange_in_rows_get_one_report_with_a_way_to_each`, in `crates/graph`.

**Cost.** One more pass over the sample. It was not timed.
