# A delay spread through a collective that waits for nobody

**Found by** a tester (a model) that had not written the code, as a lead. Another model showed it on real jobs.

**Shows as** 12 to 13 ms of loss, with no range, from a delay of 20 ms that fits in its rank's slack. `MPI_Comm_set_info` followed the delay, and took 3 to 16 µs under either library whoever came first.

**Cause.** Calls that need not synchronise wait for the members that had entered by the time that they returned. So the last to come waits for all.

**Fixed** for `MPI_Comm_set_info`, which the recorder now times without dependencies and counts, as the importers do. Cost: a job that calls it has a warning.

**Test.** `record::calls::giving_a_communicator_hints_ties_no_ranks_and_is_counted`.

## The other calls

They depend on the library. On two ranks of one host, nobody waited in MPICH 4.0's `MPI_File_sync`, or in Open MPI 4.1's `MPI_File_set_info`, `MPI_Win_set_info` and a small `MPI_File_write_at_all`. The other library held both ranks in each.
A member that leaves before the last enters does not show that the last needs nobody: in `MPI_File_set_atomicity`, rank 0 leaves at once and rank 1 waits for it.

**Closed as two truths with one input.** The range holds both: 0 to 12 ms. Its low end drops such a function's edges, unless the survey saw its members leave together after a late one, and never one leave early.
That is decided once a trace, so windows do not matter. A function in doubt makes no cut, and fences that are seen to hold keep theirs. See [Open costs](../open-costs.md).

**Test.** `twins::a_delay_need_not_spread_through_a_call_that_was_not_seen_to_hold_its_members` in `crates/sim`.
