# A member with no data held nobody

**Found by** the project's own records, and shown under both MPIs by a tester of the recorder (a model) that had not written the code.

**It showed** as 0 ms predicted for a delay that cost the real program 98 to 289 ms, in `MPI_Alltoallv`, `MPI_Igatherv` and `MPI_Iallgatherv`.

**Cause.** The graph made nobody wait for data that does not move. Libraries do. The survey saw that, and only added a note.

**Fix.** The survey's verdict now decides how the trace is read: in a series that holds, all members count as having data. One member that left early
outweighs four that stayed, since staying can be chance. Where no instance tells, `habits::Library` has what Open MPI and MPICH were measured to do,
and an unknown library keeps the note.

**Tests.** `shares::one_instance_tells_whether_the_library_waits_for_an_empty_member`, `shares::a_delay_stays_in_its_pair_unless_the_library_holds_all` and
`habits::a_known_library_holds_for_an_empty_member_as_it_was_measured_to`, in `crates/graph`. The first two had demanded that nobody be held.

**Cost.** Such traces get other digests. `MPI_Alltoallw` counts as `MPI_Alltoallv` where no instance tells.
