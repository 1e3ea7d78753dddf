# A replaced plug-in killed the agent

**Found by** a tester (a model) that had not written the code. A job unloaded a generated kernel and copied a smaller one over its file. Every agent died of SIGBUS, and a short job's whole recording was lost. 0.6.0 recorded it. **It is fixed.**

**Cause.** The agent maps the job's files, on the ground that changing one would break the job too. That is untrue after `dlclose`. The new profiler mapped every library that a sample met.
By reading, the thread that saves events also read those files, to name call sites. So a panic in a parser or a hung file system would have lost events too.

**Fix.** Four threads read the job's files, and the agent can do without each (`agent/src/expendable.rs`).

| What happens to one | What follows |
|---|---|
| A mapped file loses a page | The handler puts zeros there and marks the file. What was read is dropped, and the thread goes on |
| A file is rewritten in place | Its size and time are checked around each reading of names, with the same result |
| A panic | That reading is dropped, or that thread ends |
| Any other fault, a stack overflow or an abort | The handler stops that thread for good |
| It hangs while it names a site | After [2 to 30 s](slow-open-unnames-a-rank.md) blocked, or 10 s on a core, sites are named by their addresses, and the health report counts them. Waiting for a core uses no patience |

**An unloaded library kept its addresses,** so the next one's time went to it: 99% for 20%. The timer now also records the thread's mappings, in order with its samples. Another thread's are noticed in `/proc`, and the samples in doubt are unknown code.
The library had the same mistake in its tables of sites and stacks, which now go by the linker's count of unloads.

**Not taken.** Copying the files would cost each agent the program's size. A second process for each rank would isolate more, and double the agents' start and memory.

**A failed attempt.** The handler passed its unit test and did nothing in a job: agents start with all signals blocked, and a blocked fault kills. The test now starts its threads so too.

**Left.** A plug-in that is overwritten before the agent has read its names has bare addresses. Two builds without a build id, with one path and equal program headers, count as one.

**Cost.** A new site takes a message to another thread, and a new name two `stat` calls.

**Tests.** `a_plug_in_that_takes_anothers_place_has_its_own_name_and_costs_no_event` in `record::inside`, and those in `expendable.rs` and `loaded.rs`.
