# A job whose profiling tool replaces the world gave no trace

**Found by** a tester of [the fix of profilers' reports](profiler-report-is-a-stall.md) (a model) that had not written it. 0.3.0 had it too.

**It showed as** "every send is unmatched" or "rank 3 has not finished", under both MPIs, when a PMPI tool gives the program another
communicator for `MPI_COMM_WORLD`. The job itself is unharmed.

**Cause.** The program's arguments were recorded above the tool, while ranks and communicators were asked of MPI below it.

**Failed attempt.** Recording below every tool handled this, and made a profiler's report a stall, which is the commoner case.

**Fix.** When a tool passes a call on the world on with another communicator, the library asks the tool for the program's rank and size, and sees which
communicator it asks MPI about. That one's members are the program's world. For a tool that answers by heart, it is the first that is passed on with that rank and size.
A rank that reaches `PMPI_Finalize` within `MPI_Init` gets a whole recording with no events, and a counter that says so.

**The first fix had two bugs,** found by a tester (a model) that had not written it. It went by rank and size alone, so a rank that kept its place in a tool's
reordered communicator for barriers took that for the world, and 20 of 24 messages were unmatched. And the tool's own rank was recorded at the job's end,
so no prediction could end sooner. Put where MPI's own `MPI_Init` returned, it added a tool's 2 s of set-up to a run of 0.6 s, as another such tester found.
That rank cannot know when the program begins, so it now has no time at all. An exported table then lacked it, and imported again only with `--partial`,
as that fix's author noted. Tables now have one row for it that says `no-events`.

**Tests.** `record::tools` in `crates/cli`.

**Cost.** A tool that wraps `MPI_Comm_rank` or `MPI_Comm_size`, and uses another communicator within a call on the world, sees one more call of each.
`PMPI_Comm_rank` and `PMPI_Comm_size` pass through a stub, and every call has a few more loads and stores, which were not measured.
