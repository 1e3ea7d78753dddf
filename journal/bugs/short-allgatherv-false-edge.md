# A short `MPI_Allgatherv` was certain to wait for members that give nothing

**Found by** a tester of the clients (a model) that had not written the code, who saw it once.

**It showed** under Open MPI as predicted waits that the real job lacked. We then delayed each member by 150 ms, with one giver. With a mean share under 256 bytes on 3, 4 and 7 ranks, under 1,024 on 8 and 12, and under 128 on 16,
most members left without a late one that gave nothing, unless that was rank 0. Sizes were tried at seven points, so those limits are the round numbers between them. Larger calls, non-blocking ones and MPICH's held all members.

**Cause.** Where the recording does not tell, Open MPI was taken to hold all members at any size. It runs a short call as a gather to rank 0 and a broadcast.

**Fix.** On one node, such a call waits for its givers and for rank 0 (`window/few_shares.rs`). The low end of a range has only the givers, and the high end all members, since any may pass the broadcast on.
Across nodes, on other communicators and beyond 16 members nothing was measured, and all edges stay.

**Test.** `ends::a_short_allgather_of_open_mpi_waits_for_its_givers_and_its_first_member`, in `crates/graph`.

**Cost.** Such a call is no cut, and its windows have two more tiles. Each member of a short allgather in such a job looks at the others' sizes. It was not timed.
