# A job whose profiling tool replaces the world gives no trace (open)

**Found by** a tester of [the fix of profilers' reports](bug-profiler-report-is-a-stall.md) (a model) that had not written it. 0.3.0 has it too.

**Shows as** "every send is unmatched" or "rank 3 has not finished", under both MPIs, when a PMPI tool gives the program another
communicator for `MPI_COMM_WORLD`. The job itself is unharmed.

**Cause.** The program's arguments are recorded above the tool, while ranks and communicators are asked of MPI below it.

**Tried.** Recording below every tool handled this, and made a profiler's report a stall, which is the commoner case.

**Expected failure.** `tests/known_issues/recorder/tool-replaces-world.py`.
