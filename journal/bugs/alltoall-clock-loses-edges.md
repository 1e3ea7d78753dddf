# A clock that was 20 us off cost an all-to-all its edges

**Found by** a tester of programs (a model) that had not written the code.

**It showed** in an import whose nodes meet only in a dense `MPI_Alltoall`. No clock was repaired, and halving a stalled rank's compute gave -0.2 ms for -21, with no range.

**Cause.** A member may leave an `MPI_Alltoallv` early, and some traces do not tell the two calls apart. So such calls showed a wrong clock only if every one was over 1 ms out.

**Fix.** Any margin counts if all members have the same share, they leave together turn after turn, and most turns' exits lie about that far apart (`clock/evidence.rs`).

**Test.** `clocks::collectives_with_equal_shares_show_a_clock_that_is_slightly_off`, in `crates/graph`.

**Cost.** Two more passes over the sampled all-to-alls and allgathers. It was not timed.
