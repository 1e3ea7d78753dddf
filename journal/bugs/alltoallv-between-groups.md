# An uneven all-to-all between two groups waited for everybody (closed)

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** A delay on a rank whose counts were all 0 was predicted to cost 270 ms, for a measured 0.

**Cause.** The recorder read no counts on an inter-communicator, so the call became a wait for all members.

**Fix.** `MPI_Alltoallv` and `MPI_Alltoallw` between groups are recorded as a message for each count above 0, as neighbourhood collectives are.
Both sides must agree on that, so it goes by the groups' sizes. If one has over 256 ranks, the call is a sparse all-to-all, in which each member decides alone
whether to name its peers. Its tag keeps it from Open MPI's habit of holding for empty members, which the library does not have between groups.

**Not taken.** Messages at every size: a dense call between two groups of 32,768 ranks would be two billion of them.

**Hubs.** A member of a group of up to 256 names up to 131,072 peers, since that still comes to at most 512 for each rank of the other group.

**Left.** If both groups are larger, a member that has over 512 counts above 0, in both directions together, waits for all members. The report now counts
that as not modelled, as it does within one group.

**Tests.** `a_hub_between_two_groups_names_all_of_its_peers` in `crates/agent`, `record::calls::an_uneven_alltoall_between_groups_is_its_messages` and `habits::between_groups_no_library_holds_for_an_empty_member`.
The recorder's side for large groups was checked once, with 259 ranks under Open MPI. That took a minute on four busy cores, so it is not in the suite.

**Cost.** Between small groups, such a call shows as `sendrecv`, or `start` if it does not block, and its blocks count as messages. Earlier recordings stay as they are.

**Outcome.** Closed by a range. A member that cannot name its peers may have had any, so the low end keeps only the member that it was seen to wait for: [possible-edges](../possible-edges.md).
That goes for every all-to-all of such a trace, and for OTF2's of varying sizes. None of them is a cut any more, since a cut cannot be left out. The tests are
`ends::an_alltoall_with_too_many_peers_to_name_may_do_without_any_member` in `crates/graph`, and `between_groups` in `crates/agent`.
