# Predictions do not know a collective's tree or rounds (closed)

**Found by** the model that fixed [large collectives](large-collective-holds-nobody.md), when it checked that fix against real libraries.

**It showed** under MPICH on 4 ranks, with 100 ms in each of 6 steps. A delay on the rank that passes a broadcast on cost 401 ms, and 0 were predicted.
One between an `MPI_Ibarrier` and its wait cost 2 ms, and 491 were predicted. The second kind became more common with [progress outside MPI](progress-outside-mpi.md).

**Cause.** A trace does not record who passes data to whom. So an inner rank held its children only where the recording showed that, and a member that was away held all others.

**Fix.** The shapes that did not change with size or root [are built in](../../docs/graph.md#what-the-library-adds), for the world's collectives on one node. Most false holds had one cause. In rounds with partners 1, 2, 4 and so on
places away, the post sends the first round, so a member that is then away holds only those at even distances. MPICH's `MPI_Ibcast` of nothing also holds like any other.

`benches/recorder/holds.py` delays each rank in turn by 60 ms in 16 calls, and sets the ranks that were held against the predicted ones. The machine was busy.

| Ranks, root and bytes | Library | Missed holds, before and now | False holds, before and now |
|---|---|---|---|
| 4, 0, 64 and 800,000 | Open MPI 4.1 | 135 and 135 of 1,237 | 52 and 29 of 1,067 |
| | MPICH 4.0 | 112 and 55 of 1,388 | 90 and 30 of 916 |
| 6, 1, 64 | Open MPI | 95 and 95 of 1,212 | 65 and 35 of 1,668 |
| | MPICH | 154 and 32 of 1,366 | 188 and 100 of 1,514 |
| 8, 3, 64 | Open MPI | 185 and 185 of 2,254 | 86 and 30 of 3,122 |
| | MPICH | 286 and 64 of 2,548 | 334 and 97 of 2,828 |

The rules were made on the first job. The next two showed that a broadcast's tree starts at rank 0 and not at its root, and that was changed.
A last job, of 5 ranks with root 2 and 64 and 100,000 bytes, was scored once afterwards. Under MPICH, missed holds fell from 270 to 114 of 2,308, and false ones stayed at 159 of 1,532.
Under Open MPI they stayed at 247 of 2,018 and 73 of 1,822.

Open MPI skips a broadcast for a count of 0, but runs one of an empty datatype like any other. The recorder now gives that one no size, so its members wait for the root. The counts above are from before that.

**Two more shapes** came of leads from the project's own records. Over 8,240 bytes, MPICH's broadcast makes each parent wait for its children, and a blocking one serves them in turn.
From 8 members and 12,288 bytes on, it holds all for all. And of two ranks in Open MPI's small `MPI_Iallreduce`, rank 1 waits for rank 0's move. The rules were read off jobs of 2 to 4, 6 to 9 and 12 ranks,
and scored once on new recordings. No other call's count changed.

| Call | Ranks, root and bytes | Missed holds, before and now | False holds, before and now |
|---|---|---|---|
| MPICH's broadcasts | 5, 2, 16,000 and 100,000 | 33 and 0 of 136 | 13 and 0 of 104 |
| | 10, 0, 10,000 and 40,000 | 462 and 0 of 688 | 16 and 2 of 392 |
| Open MPI's allreduces | 2, none, 64 to 50,000 | 2 and 0 of 34 | 0 of 2 |

**Left.**

- Jobs on several nodes, and [other communicators](reordered-world-gets-wrong-rounds.md). A trace does not give a member's place, and libraries group members by node.
- Gathers and scatters, since a trace does not tell `MPI_Gather`, which has a tree, from `MPI_Gatherv`, which has none. Likewise `MPI_Iscan` and `MPI_Iexscan`.
- Open MPI's trees, which it picks by size and number of members, and its chain in `MPI_Iscan`.

**Tests.** In `habits` of `crates/graph`: `under_mpich_a_late_inner_rank_holds_its_subtree_...`, `a_member_that_is_away_holds_only_...`,
`under_mpich_a_large_broadcast_holds_...`, `of_two_ranks_under_open_mpi_...`,
`mpich_runs_a_non_blocking_broadcast_of_nothing_...` and `trees_and_rounds_on_one_node_are_the_same_whatever_the_windows`. In `crates/cli`, `record::calls::a_share_of_nothing_is_marked`.

**Cost.** Such recordings get other digests, and their windows with a tree are not built from templates.

**Outcome.** Closed by a range. Two libraries give the same trace, so what is left above is a possible edge, and the run gives both replays: [possible-edges](../possible-edges.md).
The single figure is as wrong as before. The tests are `any_member_may_be_the_inner_rank_of_a_tree_that_is_not_known` and `a_member_that_is_away_from_a_scan_may_hold_all_others_or_none` in
`crates/graph`'s `ends`, and `what_if::a_delay_that_meets_an_open_edge_has_a_range_and_any_other_has_none`.
