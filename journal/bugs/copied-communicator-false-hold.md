# A job that copies its communicator in each step got a hold that it rules out (fixed)

**Found by** a tester of the model (a model) that had not written the code. No release had it.

**It showed** in a job of 4 ranks under MPICH, with an `MPI_Comm_dup` and a broadcast of 100 kB in each of 8 steps. In two steps the root left before rank 3 came. Yet 100 ms a step on rank 3 were predicted to cost 483 to 506 ms, for a measured cost of about 0.

**Cause.** The fix of [apart-in-another-communicator](apart-in-another-communicator.md) noted an independent pair by the communicator's id, so each copy had to show it anew.

**Fix.** The pair is noted by the communicator's set of members.

**Test.** `habits::two_ranks_that_are_apart_in_one_copy_of_a_communicator_are_so_in_all`, in `crates/graph`.

**Cost.** A trace does not give the members' order. So two communicators with the same members in another order share their pairs, as in 0.3.0. That is a case of [collective-trees](collective-trees.md).
