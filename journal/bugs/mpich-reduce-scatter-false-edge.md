# A member with no share of a reduce-scatter was certain to wait

**Found by** a tester of the clients (a model) that had not written the code.

**It showed** under MPICH on 4 ranks, as +960 ms for a true 0, with no range.

**Cause.** Both libraries were taken to hold such a member for all others. We delayed each other rank in turn, with shares of 8 bytes: MPICH held it in 2 of 6 cases on 3 ranks and 4 of 12 on 4,
and Open MPI in 6 of 6 and 4 of 12. With shares of 800 kB both always did. Non-blocking calls were not measured.

**Fix.** At first only the low end of a range left the edge out. We then measured every pair of an empty and a late member on 2 to 6 and on 8 ranks. MPICH's blocking and non-blocking calls, and Open MPI's blocking one from 4 ranks on, all fit
recursive halving, in which a member receives only while its half has a share. The likeliest graph now has those edges (`habits/shape.rs`), as long as the member's last sends need no receiver.
The tester's job is predicted at 0 ms, with a range of 0 to 959. Across nodes and on other communicators nothing was measured, so the likeliest graph keeps all edges there.

**Test.** `ends::a_member_that_gets_nothing_of_a_short_reduce_scatter_waits_only_for_those_that_it_relays`, in `crates/graph`.

**Cost.** Such a call is no cut, and its windows have two more tiles. Each empty member looks up all others. It was not timed.
