# A snapshot called messages that were under way unmatched

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** While a thread waited in `MPI_Neighbor_alltoall` or `MPI_Sendrecv`, a snapshot warned of sends and receives with no partner. The whole trace had none.

**Cause.** The health report counted a running job's open requests as it counts those of a job that has ended.

**Fix.** It leaves a channel out if a request is open on it, and all that calls have waited for there has its partner.

**Test.** `record::watching::snapshots_go_on_while_threads_are_blocked_and_the_whole_trace_has_their_calls`.

**Cost.** None was measured.
