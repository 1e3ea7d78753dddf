# An uneven all-to-all between two groups waited for everybody (partly open)

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** A delay on a rank whose counts were all 0 was predicted to cost 270 ms, for a measured 0.

**Cause.** The recorder read no counts on an inter-communicator, so the call became a wait for all members.

**Fix.** `MPI_Alltoallv` and `MPI_Alltoallw` between groups are recorded as a message for each count above 0, as neighbourhood collectives are.

**Not taken.** As a sparse all-to-all, the call would fall under Open MPI's habit of holding for empty members, which it does not have between groups.

**Left.** If a group has over 256 ranks, the call still waits for all.

**Test.** `record::calls::an_uneven_alltoall_between_groups_is_its_messages`.

**Cost.** Such a call shows as `sendrecv`, or `start` if it does not block, and its blocks count as messages. Earlier recordings stay as they are.

**Expected failure.** None, since it takes a recorded job of over 256 processes.
