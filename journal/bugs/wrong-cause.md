# A cause that is not that of the extra time

**Found by** testers of the answers (models) that had not written the code.

| Showed | Cause | Fix |
|---|---|---|
| A rank that slept as long as ever, and computed more, "was asleep" | The usual sleep was looked for only in the block's own chunk, and counted as none if the rank had been slow all through that. A loss spread over several blocks was held against one of them | All of a cell's absences are compared with those of the rank's nearest clean steps, or its peers'. With no like, all of the usual time may have been absence |
| Time in calls that are not modelled was "as on a slower network" | All slow calls were worded so | They are named as such, with no cause |
| A suspended job "computed" | Slowdowns were given no cause | They are looked up as delays are |
| A computing rank "was waiting for I/O" while its logger wrote | The agent counts another thread's disk wait as the rank's | The agent marks such time by giving it no stretches. The cause is `thread_io`: the rank "worked or spun while another of its threads waited for I/O" |

**Twins.** A main thread that spins for its writer and one that works beside it have the same counts, so the last reply is true of both. Telling
OpenMP's spinning by the block's samples was tried, and failed: samples keep only the program's own frames. A rank that sleeps for its writer still has `io`.

**Tests.** `absences::` in `crates/blame`, `lost::tests` in `crates/agent`, and `record::time::a_rank_whose_worker_waits_for_a_disk_does_so_whether_it_spins_or_sleeps`.

**Cost.** Not measured. A cell that has any absence reads up to six other cells and their chunks.

## A rank that was suspended with its agent

A tester of live jobs (a model) that had not written the code stopped both for 4 s, and the rank "was asleep". The agent took no look
meanwhile, and time off the core with no look counted as sleep.

The agent now notices that it stood still itself for 0.1 s or more: by a `SIGCONT`, or by a wait that overran without its queueing for a core.
That counts as `stopped` if the rank made no call meanwhile, and was not seen to sleep through it. The second sign is for frozen control groups,
which were not tried. The test is `record::harmless::a_rank_that_is_suspended_with_its_agent_was_stopped`. The agent reads one more small file
in `/proc` every 0.1 s, which was not timed.
