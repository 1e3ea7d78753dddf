# A hang named the ranks that waited, or a false cycle

**Found by** a tester of running jobs (a model) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| A rank freed a communicator and left. The others were named, with "its partners have all come" | It was no member any more | Reports keep the last 32 freed communicators, and a need says how many members there are |
| The same in `MPI_Comm_create_group` and `MPI_Intercomm_create` | Those calls announced no partners | The library tells the agent the group or the other leader before the call |
| With `MPI_ANY_TAG`, a cycle had a wait for a message that had been sent | Such a receive always counted as lacking | Reports have each peer's total over all tags, which shows whether one is lacking |
| The same with hundreds of messages in flight | A slot has 40 requests and a report had 256 counts. What was left out was possible, but worded as a fact | The totals again. Reports also grow with the requests in flight, and a full slot samples all of its call |

**The kind.** Each edge is now known, a wildcard's, or only possible. A cycle has no possible edge, and a rank in `MPI_Finalize` is named only at the end of a known one.
A rank in a call whose partners are unknown is never named. `ranks` is then empty, and the text says who waits and who is elsewhere.

The seeded test found one more: in a deadlock, only the ranks with a second thread were named.

**Tests.** `planted` in `crates/agent` holds every named rank and every certain link against the true waits. `record::hangs` in `crates/cli` has the real calls, under both MPIs.

**Cost.** A rank that sleeps while it holds a window's lock is listed in the text, and no longer in `ranks`. The library asks MPI about a group before the call has checked it, unless the handle is null or of another kind.
A standing rank's report has up to two more counts for each peer. No time was measured.
