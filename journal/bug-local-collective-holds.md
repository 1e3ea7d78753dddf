# A delay spreads through a collective that waits for nobody (partly open)

**Found by** a tester (a model) that had not written the code, as a lead. Another model showed it on real jobs.

**Shows as** 12 to 13 ms of loss, with no range, from a delay of 20 ms that fits in its rank's slack. `MPI_Comm_set_info` followed the delay, and took 3 to 16 µs under either library whoever came first.

**Cause.** Calls that need not synchronise wait for the members that had entered by the time that they returned. So the last to come waits for all.

**Fixed** for `MPI_Comm_set_info`, which the recorder now times without dependencies and counts, as the importers do. Cost: a job that calls it has a warning.

**Test.** `record::calls::giving_a_communicator_hints_ties_no_ranks_and_is_counted`.

## Open

Others depend on the library. On two ranks of one host, nobody waited in MPICH 4.0's `MPI_File_sync`, or in Open MPI 4.1's `MPI_File_set_info`, `MPI_Win_set_info` and a small `MPI_File_write_at_all`. The other library held both ranks in each.
A member that leaves before the last enters does not show that the last needs nobody: in `MPI_File_set_atomicity`, rank 0 leaves at once and rank 1 waits for it. So only a range can be right.

Its low end would drop these edges wherever a member left early. That was designed and not built: the member may have left in an earlier window, which does not carry its end, so the range would depend on how time is split.
Doubting every such edge would also take the cuts from programs that use fences.

**Expected failure.** `tests/known_issues/explanations/local-collective-holds.py`.
