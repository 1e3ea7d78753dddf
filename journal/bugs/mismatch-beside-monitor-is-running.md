# A deadlock in a stray broadcast beside a monitor was never stuck

**Found by** a tester of programs (a model) that had not written the code. 0.5.0 did not have it.

**How it showed.** Four ranks of five were blocked for 46 s behind a stray `MPI_Bcast`, and one sent a heartbeat. `watch` named the deadlock, and said `running`.

**Cause.** [A deadlock beside a monitor](deadlock-beside-monitor-is-running.md) counted only if each link of its chain was certain. A broadcast waits for any of several ranks.

**Fix.** It also counts if the chain's first rank could not go on even if every rank did that is not surely blocked.

**Test.** `a_wait_for_any_of_several_ranks_is_a_proven_deadlock_if_all_of_them_are_in_it`, in `crates/hang`.

**Cost.** One more pass over the graph of waits of such a job. It was not measured.
