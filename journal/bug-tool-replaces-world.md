# A job whose profiling tool replaces the world gave no trace

**Found by** a tester of [the fix of profilers' reports](bug-profiler-report-is-a-stall.md) (a model) that had not written it. 0.3.0 had it too.

**It showed as** "every send is unmatched" or "rank 3 has not finished", under both MPIs, when a PMPI tool gives the program another
communicator for `MPI_COMM_WORLD`. The job itself is unharmed.

**Cause.** The program's arguments were recorded above the tool, while ranks and communicators were asked of MPI below it.

**Failed attempt.** Recording below every tool handled this, and made a profiler's report a stall, which is the commoner case.

**Fix.** When a tool passes a call on the world on with another communicator, the library notes that one's members. It is the program's
world if it has the rank and size that the tool tells the program, which rules out a tool's own communicators for staged collectives. A rank that
reaches `PMPI_Finalize` within `MPI_Init` gets a whole recording with no calls.

**Tests.** `record::tools` in `crates/cli`.

**Cost.** A tool that wraps `MPI_Comm_rank` or `MPI_Comm_size`, and uses another communicator within a call on the world, sees one more call of each.
Every call has a few more loads and stores, which were not measured.
