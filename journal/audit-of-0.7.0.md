# The audit of 0.7.0

A model that wrote none of the product brought [the list of promises](../tests/audit/PROMISES.md) up to this release, and checked records of clients' calls against it.
[The audit's page](../tests/audit/README.md) has the method. Unless a line says otherwise, the binary was that of commit c611380e, and the earlier release that of 2ea293d4.

**No promise was broken.** The list has 151. The audit touched all 120 that it is meant to, and the other 31 name tests elsewhere, which it did not run.

## What was added

The last audit showed only that answers repeat, since its reference is the same program. It also knew none of this release's commands, and no rolling upgrade that changes a format.

- **Planted truths.** One client writes a new table each time, of two models on two nodes with a random stall, and works out the answers by arithmetic. `why`, `diagnose`, a delay, a removed stall and slower compute must be right to the nanosecond.
  Overlap, drop, merge, placement and `layout` must be within a tenth of the change. Generated jobs and `watch` must show their planted stalls and no other fault, and `profile` the function that paces a real MPI program.
- **New commands under faults:** those four changes, `advise`, `layout`, `profile`, stored answers, permanent ids, watching without snapshots, `watch --exec` and the jobs' gauges.
- **`handover`** upgrades a loaded cluster of 0.6.0 one server at a time, after one server has gone forward and back.

## On one machine

The machine had 32 cores and a load of 40 to 110 from other work. Seeds were 7100 to 7109. All runs are listed.

| Scene | Runs | Calls | Faults | Violations |
|---|---|---|---|---|
| `faults` | 2 | 41,244 | 64 | 2 in the first run, the checker's |
| `three` | 2 | 36,273 | 67 | 3 in the first run, the checker's |
| `zones` | 2 | 35,939 | 22 | 2 in the first run, the checker's |
| `lasting` | 2 | 93,466 | 34 | 1 in the first run, the checker's. The second took 540 s, to reach every lasting fault |
| `expiry` | 1 | 23,732 | 33 | |
| `rolling` | 1 | 29,277 | 37 | |
| `handover` | 1 | 13,617 | 11 | |
| `upgrade` | 1 | 15,776 | 33 | |
| `queue` | 1 | 3,001 | 4 | |
| `lies` | 1 | 402 | 2 | The four false replies were noticed |
| All | 14 | 292,727 | 307 | None of the product |

They compared 11,289 answers with the reference, and 201 planted jobs with arithmetic. One import beside a link of 1 MB a second took 58 s, of the 60 allowed. That may be the machine's load, and the bound stays.

`faults` and `handover` ran again on the later commit a63686f2, built without link-time optimisation, with seeds 7300 and 7309: 42,279 calls, 44 faults and no violation.

All ten scenes ran again on a release build of `7f994487`, with seed 7200: 188,492 calls and 227 faults. No promise was broken, and none went unchecked.

## On separate machines

**The question,** as written beforehand. Above 64 servers, reads go through relays and a slow leader is no longer replaced. The audit's scenes have at most seven servers, which share one kernel and one clock.
Do clients' records keep the promises on 72 machines in three zones, through power losses, one-way cuts, lost packets, slow and full disks, wrong clocks and a lost zone?
And can such a cluster of 0.6.0 be upgraded under load with no failed call? One machine cannot give 72 servers a core, a disk and a clock each. 72 is the smallest round size past the relays' that three zones share evenly.

**The run.** Each server had one core and 4 GiB, and `outside.py` a machine of eight cores. Round trips were at least 2 ms, through tunnels that use the servers' cores, and processors differ by up to a factor of two.
The reference came from two servers on another machine. It all took about 22 core-hours.

| From, s | For, s | Fault |
|---|---|---|
| 11 | 19 | The leader loses power |
| 41 | 22 | Nobody hears four servers of three zones, one of them a voter |
| 71 | 66 | One zone hears nothing from the others |
| 146 | 32 | One zone loses 10% of the packets that it sends |
| 152 | 105 | Nine clocks are an hour ahead, and nine an hour behind |
| 186 | 36 | One zone's disks do 20 operations a second |
| 232 | 35 | Every third disk is full |
| 276 | 16 | One zone loses power |
| 321 | 10 | All lose power |
| 386 | 70 | One zone is cut off, loses power and all its disks, and returns empty |

| | Faults | Upgrade from 0.6.0 |
|---|---|---|
| Calls | 60,372 | 6,538 |
| Promises touched, of 120 | 99 | 49 |
| Chunks acknowledged, all read back | 5,154 | 931 |
| Answers compared | 3,178 | 30, and 169 exports of earlier runs |
| Planted jobs | 26 | 109 |
| Violations | 0 | 0 |

No server panicked or ended by itself. Since the last power loss, the largest had peaked at 2,532 MiB. With the leader or a zone away, the others took at most 0.2 s for a read, 0.5 for an upload, 3 for a run and 5.4 for an import.
The 72 servers were upgraded in 72 s, and none of 1,173 commands failed. Ten plain HTTP calls met a server as it restarted, and got no reply or 503.

It showed two things that cost only time:

- **Every run with `--partitions N` goes to the same N servers,** those with the lowest ids (`Planner::fixed`). Of 132 tasks that failed on a slow peer, one server was party to 73 and another to 49. With no fault, such a run of 256 ranks took 16 s, where the median run took 0.5.
- **Questions about all of a what-if of 16,384 ranks and 60 steps took 20 to 76 s** amid the faults, with many asked at once. The cause was not looked for.

## Changes to the checker

- **A cut trace's label.** It asked for `steps` once the trace was ready, and took the right refusal of an unpublished run for a missing label. It now demands that the run is published, and then the label.
- **A failed export** of some steps passed unjudged. Now only a deletion or a fault excuses it.
- **Errors in the new checks,** mended before they were committed. They compared a run's name in a sentence of `advise`. They also wanted `excess_ns` to be the planted time, though it counts from the peers' time:
  that differs by 9 ms for a coastal rank of `ocean`, and by up to 2 us in an even job. The gain must still be exact there.

## Not reached

- No job hangs, so `stuck` and its alert are left to other tests. So are topologies, shared cores and `diff --baseline`.
- The planted jobs are plain. They show that the arithmetic is right, and [Accuracy](../docs/accuracy.md) how often harder jobs are.
- A plain HTTP question that gets no reply in 240 s is recorded and not judged. On the 72 machines, all of those were to servers that lost power meanwhile.
- Those machines were lightly loaded: the largest trace had 72 million events, and the upgrade met no fault. Their disks were not searched for copies.
- Their last backup was restored on two servers, and 486 of its runs and all its chunks of open traces were right when the check was stopped to give the machines back. The second restore and the recovery did not run there.
