# A member with no share of a reduce-scatter was certain to wait

**Found by** a tester of the clients (a model) that had not written the code.

**It showed** under MPICH on 4 ranks, as +960 ms for a true 0, with no range.

**Cause.** Both libraries were taken to hold such a member for all others. We delayed each other rank in turn, with shares of 8 bytes: MPICH held it in 2 of 6 cases on 3 ranks and 4 of 12 on 4,
and Open MPI in 6 of 6 and 4 of 12. With shares of 800 kB both always did. Non-blocking calls were not measured.

**Fix.** The edge is only likely. The low end of a range leaves it out, unless the recording shows the wait.

**Test.** `ends::a_member_that_gets_nothing_of_a_reduce_scatter_may_do_without_any_other`, in `crates/graph`.

**Cost.** Such a call is no cut, and its windows have one more tile. It was not timed.
