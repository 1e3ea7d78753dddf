# Watching through excerpts

With 200 jobs and 120 million events a second on 300 one-core machines, `watch` named a slow rank within 60 s in 2 jobs.
Each look was a snapshot: a trace, a build and a run, with six commits and two calls to every server. Even on six servers, one of 4,096 ranks cost 4.6 CPU s and 152 MB
for about 5.5 million new events. At 40 ns a byte that is about 1,900 ns an event, and the budget is about 700.

## Options

| Option | Why not |
|---|---|
| Keep snapshots, admit a few at a time, and build each on a few servers | It stops the collapse, and is kept for the jobs below. By the figures above it needs 230 of 300 cores. Not run at that size |
| The owner builds the whole job forward, in memory | A new owner starts from the job's first event, so failover grows with the job's age. One core follows about 6,000 ranks, and a tenth of the jobs are wider. Not built |
| Build only the last steps | A rank that has been slow throughout them looks like uneven load. `ocean`'s slow rank is among its busiest anyway, and shows only against its own past. Not built |
| Holders sum cells, and build only for a suspect | It needs a loss table that is made from cells alone, and a second rule for what is suspect. Not built |
| **The first steps and the latest, joined** | Chosen. It is a valid trace, so the build and `diagnose` take it as it is. `diagnose` accepts eight early steps as the usual step in any case |

A look keeps nothing, so a wide job needs no parallel build: consecutive saves go to different servers. That gives throughput, and not latency.
The cut is made where the chunks lie. It moves 2.6 to 2.8 bytes an event, and spreads a fifth of the work over the holders.

A look is chosen only once a server is idle. A queue of looks would have had to be worked off after an overload, on steps that no longer matter.

## Costs

CPU ns for each event of an excerpt of `ocean` (`--example look`), on a machine with two to four runnable threads a core. An idle one is probably faster.

| Ranks, events | Cut | Join | Build | Run, table | Flights | Rest of `diagnose` | All but the cut |
|---|---|---|---|---|---|---|---|
| 4,096, 9.5 million | 85 | 27 | 208 | 14 | 225 | 60 | 530 |
| The same, once flights were measured from programs | 86 | | | | | | 331 |
| 12,000, 18 million, likewise | 93 | | | | | | 306 |

An excerpt has 1.4 times the new events at 10 s between looks, and 1.9 times at 5 s. With bytes at 40 ns, a new event so costs about 730 ns and 980, without its upload.
Building it as a whole trace, and not as a snapshot, saved a fifth of the build (167 against 208), but needs a second way to end a job's last step. It was dropped.
The process peaked at 1.2 GB for 50 million events of 32,768 ranks, with the job's own chunks.

`benches/watching.py --jobs 6 --ranks 9600 --servers 4 --threads 1 --seed 3 --kill`, once each, at nice -15 on a machine with a load of 130 to 240 on 32 cores.
The servers still waited for cores, and more so in the run with snapshots, so only the first row compares well. Nothing here has run on separate machines yet.

| | Snapshots | Excerpts |
|---|---|---|
| Servers' cores, with uploads | 2.38 | 1.51 |
| Slow rank named after, median and worst | 17 s, 65 | 14 s, 32 |
| Hang named after | 15 s, 19 | 14 s, 17 |
| From the end to `why` | 2.8 s, 12 | **9.1 s, 16** |

The last row is the price: a watched job used to be built forward by its snapshots. Now only those that are built ahead are, and these jobs were too small or too many for that.
Without that priority, so that looks got a fraction of a core, six jobs of 12,000 ranks in all had their slow ranks named after 46 s at the median, their hangs within 21 s, and no false alarm.

## Agreement

`--example agreement` compares the smallest excerpt, 10 first steps and 12 judged, with `diagnose --steps` on a snapshot. On 500 fresh programs of the judge (seeds from 920,000):

| Looks | Outcome |
|---|---|
| 402 | No fault in either |
| 327 | The same faults: kind, ranks and region |
| 1 | The excerpt missed a rank that had been slow since step 5 |
| 0 | The excerpt named a rank that the snapshot did not |
| 376 | Unsuited: 301 had ranks with other steps or none, 39 were too far apart, 33 had messages across steps, and 3 lacked the judged steps |

## What went wrong

- **Periodic output was a false alarm,** which the judge's short programs did not show. With output in every 50th step, four of six kinds were a fault in the excerpt and none in the snapshot.
  Adding earlier such steps to the excerpt would need their spacing kept, and sending such jobs to snapshots would leave few real ones. They are set aside instead, with a note.
  Output at uneven intervals, and a run's noise, [were listed as stalls](bugs/uneven-output-is-an-alarm.md) until excerpts kept their likes.
- **A message under way at the seam was first allowed,** on the guess that a wrong match breaks causality. That holds only one way round. If the message was received in the omitted steps,
  every later receive takes an earlier send, and nothing shows it. Now none may be under way after the first steps.
- **Looks at nice 15 starved** on a machine with a load of 130: slow ranks took 112 s at the median. They run at 10. Hangs were named within 16 s all the same.

## What stood in the way

[Tallies, sums and walks](watching-by-tallies.md) have since dealt with the first two.

- **Jobs without marks still need snapshots,** so temporary snapshots could not be deleted. Their loop would have to be found once, and each holder label its ranks from the middle of the job.
  Building ahead, which gives `why` soon after the end, needs them too.
- **One core examines a save of 65,536 ranks,** 100 million events, in about 30 s by the figures above. Such a job's slow rank is so named after 35 to 45 s. The build is two thirds of that.
- **A look that is asked for its memory frees it only once its build is over,** since a build in memory cannot be stopped.
- **A running job's index stays loaded,** at about 100 bytes for each copy of a chunk. By calculation, that is 0.5 GB on each of 300 servers for each hour of the jobs' age.
