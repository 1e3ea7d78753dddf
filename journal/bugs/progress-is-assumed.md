# Progress is assumed

**Found by** a tester (a model) that had not written the code.

**Seen.** A ring of 1 MiB messages took 4.06 s. `--overlap` promised 1.70 to 1.72 s, and the changed program took 4.04. A dropped barrier promised as much. A dropped `MPI_Iallreduce` was still waited for.

**Cause.** A transfer was tied only to its own rank's wait. The edge from the partner's move stayed at a call that no longer waited, or went with the dropped call.
A dropped request's wait kept the edges from the other members' moves.

**Fix.** The plan says which transfers the library moves only in its calls, at each end of the range and in the likeliest replay.
[The posts](../../crates/sim/src/reshape/progress.rs) of a started or dropped call are marked with the rank's next call that drives the library, and the edges that need that rank set out from there.
A collective gets a join of its members' moves. No call blocks between a post and its move, so no circle comes of it. A wait that completes only dropped requests is dropped too.

A wait that followed work used to keep its large transfers at the high end. A partner's move could then lie behind a call that blocks, so such a wait now moves like any other, with no second cost for its transfers.

**Cost.** Every edit of calls now checks which entries need a later window, as only a merge's did. The high end of an overlap is higher where the trace does not show the library: [the figures](../exchanges.md#measured).

**Failed attempts.** At first a small allreduce waited for every member's move in the likeliest replay too. Under MPICH on four ranks that gave +25 ms for a real -664, where 0.7.0 had -660. Only the high end has it now.
The low end also kept the partner's move for messages on a node under the known libraries. With a random load, Open MPI then gained 223 ms where the range ended at 31. So the low end now has no such edge.

**Tests.** `exchanges::a_large_message_needs_its_partner_in_mpi` and `a_dropped_request_is_not_waited_for` in `crates/cli`.
