# Where the time goes

**The question.** For the hour on 300 one-core machines: how far is each phase of the main job, and of the first answer, from what the hardware allows?
Are the machines busy, held by a tail, or waiting, and for what? One machine cannot say: its disk does not hold the hour, and its bytes and round trips are nearly free.

## Method

    benches/hour.py ocean 13344 8112 first halos compute periodic node --repeats 1 --phases

Each server samples its CPU time, bytes and open calls every 20 ms, or 250 for a build (`POST /v1/server/activity`), and `benches/phases.py` lays the records on the client's clock.

- A *phase* is a stretch in which some server answers one kind of call. *Half*, *90%* and *last* are when so many of its servers had finished, in seconds from the command's start.
- The shares are of those machines' time until 90% had finished. *Sending* is the CPU time of the threads that move bytes, of the kernel and of the tunnel that carries a machine's traffic.
  *Stolen* is what the virtual machine's host took; it rises and falls with the traffic. *Disk* is idle time with a disk busy.
- *The last ones* are the last thirtieth. Their speed is that of a fixed piece of hashing, against the median machine's.

The machines had one core and 4 GiB, and round trips of 2 ms or more. Their traffic uses their own cores, and their processors differ by up to a factor of two.

**The limits** are calculated, for 40.6 billion events on 295 working cores.

| | Limit | How it is counted |
|---|---|---|
| A run that changes every rank | 0.28 s | One pass of the kernel at 1.9 ns an event, and ten round trips to submit, hand out and publish |
| A run that changes one node | 0.05 s | The 0.02 s a server that its differences were measured to take, and those round trips |
| A `why` | 0.03 s | One core replays the step and the one before it, 10 million events, after five round trips |
| From the seal to the first `why` | 4.7 s | 34 ns an event to hash, decode and match it, and to swap the start times that partners need |

## Before the new engine

Commit `a9c510d3`, `ocean`, one try each.

| Command | Took | Limit | Phase | Half | 90% | Last | Computing | Sending | Stolen | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| From the seal | 38.2 | 4.7 with the next | Reading ranks | 3.0 | 3.3 | 4.3 | 53% | 6% | 3% | 0% | 14% inputs, 12% tasks, 7% others | A quarter more CPU time |
| | | | Connecting all to all, from 4.1 | 8.4 | 8.6 | 8.8 | 41% | 35% | 13% | 0% | 7% handshakes | No tail |
| | | | Slicing, from 5.3 | 11.1 | 12.0 | 13.7 | 55% | 20% | 9% | 0% | 11% others | 12% more CPU time, and 2.5 s without the core |
| | | | Matching windows | 34.0 | 35.3 | 36.8 | 30% | 40% | 17% | 0% | 5% others, 4% slices | Machines 10% slower |
| | | | The recording's run | 37.7 | 38.0 | 38.2 | 33% | 19% | 8% | 2% | 14% others, 11% first task, 9% inputs | Machines 9% slower |
| Its first `why` | 5.0 | | The loss table | 4.3 | 4.5 | 4.6 | 17% | 25% | 9% | 0% | 22% between its stages, 15% inputs, 5% cells | A quarter more CPU time |
| Halos 20% slower | 2.10 | 0.28 | Tasks | 1.38 | 1.74 | 2.02 | 43% | 20% | 7% | 0% | 17% others, 8% tiles, 4% tasks | Half as much CPU time again, at the usual speed |
| Its `why` | 1.06 | 0.03 | Its loss table; then one server | 0.38 | 0.49 | 0.76 | 54% | 8% | 2% | 0% | 21% others, 10% first task | More CPU time, on machines 11% slower |
| Compute 20% slower | 1.93 | 0.28 | Tasks | 1.35 | 1.67 | 1.86 | 46% | 20% | 7% | 0% | 15% others, 8% tiles | Half as much CPU time again |
| Its `why` | 8.41 | 0.03 | Its loss table's first passes | 2.2 | 2.8 | 5.4 | 42% | 17% | 5% | 0% | 22% between stages, 6% cells | The trace's summary took their cores |
| Periodic jitter everywhere | 3.16 | 0.28 | Timetables and tasks | 2.80 | 2.91 | 3.07 | 49% | 9% | 3% | 0% | 29% between stages | No tail |
| Its `why` | 0.50 | 0.03 | One server | | | | | | | | | |
| Random jitter on one node | Over 110 | 0.05 | The relay | | | | | | | | | The records were lost with a server |

**What it shows,** worst first:

1. **Measuring flights killed servers.** The trace's summary began in the first lull, and ran 25 servers out of memory at 3.8 GB, under a `--memory` of 2.9 GiB. A dead server's share went to the next, and killed that too.
   `diagnose` did not end in 150 s. The prediction had been 70 s, and said nothing of memory. The summary was broken off late, and slowed all the what-ifs above.
2. **Random jitter waits for one server at a time.** That calls for another way to coordinate.
3. **The build is busy, with bytes.** It sent 109 GB of slices and 52 GB of tiles, and the table 22 GB of cells. Its tails are under 2 s. So each machine must be given less to send.
4. **A run moved 4.7 GB of tiles** to servers that took over others' tasks, and spent 0.95 CPU seconds a server where a pass takes 0.3.
5. No phase waited for a disk.

## With rounds, sketches and late copies

**The question.** Rounds replace the relay, a what-if's `why` makes no table, flights come from programs, and a build sends no tiles. Each was measured only on one machine.
What do they cost on 300 for each pattern, does `diagnose` now stay within memory, and which phase is the longest then?

All on one cluster, whose cores took 1.6 times as long as the first one's to read the same ranks. The start's binary did not run on it, so **the two tables do not show whether the build gained.**
[The manual](../docs/performance.md) has every try of commit `37841c40`. Rows marked * are of `6086c5c1`. All were recorded before the cluster had settled.

| Command | Took | Limit | Phase | Half | 90% | Last | Computing | Sending | Stolen | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `ocean`, from the seal | 71.5 | 4.7 with the next | Reading ranks | 6.2 | 6.9 | 7.8 | 67% | 4% | 3% | 16% others | Machines 10% slower |
| | | | Connecting all to all, from 7.5 | 13.9 | 14.9 | 15.9 | 51% | 28% | 12% | 7% handshakes | A third more CPU time |
| | | | Slicing, from 9.4 | 17.8 | 21.0 | 21.8 | 48% | 14% | 8% | 19% others | 4.6 s without the core |
| | | | Matching windows | 48.7 | 56.4 | 66.9 | 23% | 30% | 14% | 18% slices, 15% others | Usual work, and 24 s without the core |
| | | | The recording's run | 69.2 | 70.0 | 71.5 | 26% | 25% | 11% | 17% others, 9% first task | Machines 12% slower |
| Its first `why` | 12.6 | | The loss table | 11.6 | 11.8 | 12.4 | 11% | 21% | 9% | 34% between its stages | They waited too |
| Random jitter on one node* | 0.55 | 0.05 | Two passes of tasks | 0.41 | 0.44 | 0.48 | 20% | 12% | 6% | 38% between the passes, 11% inputs | No tail |
| Its `why`* | 0.33 | 0.03 | One server | | | | 64% | 14% | 10% | 7% reads | |
| Random jitter everywhere* | 3.40 | 0.28 | Two passes of tasks | 2.69 | 2.92 | 3.35 | 33% | 11% | 6% | 41% between the passes | 60% more CPU time, on machines 17% slower |
| Periodic jitter everywhere* | 2.71 | 0.28 | Timetables and tasks | 2.45 | 2.50 | 2.60 | 55% | 5% | 4% | 31% between the passes | Machines 23% slower |
| `split`, random jitter on one node | 7.90 | 0.3 | Rounds and tasks | 5.6 | 5.9 | 7.9 | 21% | 5% | 4% | 63% between rounds | 70% more CPU time |
| Its `why` | 1.01 | 0.03 | One server | | | | 85% | 11% | 1% | | |
| `split`, the recording's first `why` | 34.1 | | The loss table | 32.5 | 32.6 | 33.3 | 5% | 16% | 7% | 41% between stages, 23% first task | They waited too |

No phase waited for a disk. The summary ended by itself, in under three minutes, and no server was killed. Before the centre's load, the largest peaked at 2,719 MiB.

**What stands in the way,** worst first:

1. **Barriers.** Runs under noise wait 31 to 63% of the time between their passes, for the slowest holder. Nobody else has its tiles. A pass should start on each server as soon as its own start is known.
2. **Late copies move tiles later, and under the user's wait.** They cut a build's tiles from 52 to 14 GB, but the first run then fetched 13 GB, and the table of `split` 70 GB. Tasks must go only to servers that have their tiles.
   Matching also has a tail of 10 s, where it had 1.5.
3. **Slices are still 106 GB.** Only a pass over the chunks where they lie removes them: see [the plan](first-answer.md).
4. **A `why` is 0.25 to 0.3 s on one core,** and 1 s on `split`. That is a third of the quickest pairs.

**What failed on the way.** At `6086c5c1`, builders hopped between rows and fetched 163 GB of slices: 107 s and 20 for the first `why`. With late copies off it sent 110 GB of tiles, and took 97 and 10.
In both, some tiles had to be built again right after the build, for up to 18 s. That was not traced, and did not show at `37841c40`.

## The other patterns, and the build against 0.6.0

**The question.** Did late copies slow the first answer? Only the two binaries on the same machines can say. And which of the other patterns' cells are furthest from their limits, and in which phase?
Their rounds and tails depend on 300 slabs on uneven cores.

Commit `2bc9e974`, all on one cluster. From the seal, `ocean` took 45.1 s and 7.2 for its `why` with 0.6.0, and 46.4 and 7.3 with this commit, in one try each. **So late copies neither gained nor lost.**
The slices' 106 GB cost each server 13 s of CPU, which is 37 ns a byte.

Seconds for the run and for its `why`. `ocean` has the second of two tries, 100 s after its build. The others have one try, 40 s after theirs, while copies and the summary were still being made.

| | From the seal | Random jitter, one node | Everywhere | Slower calls | Slower compute | Another network | Periodic, one node | Everywhere |
|---|---|---|---|---|---|---|---|---|
| `ocean` | 46 + 7 | 0.55 + 0.37 | 2.33 + 0.35 | 0.96 + 0.50 | | 1.49 + 0.35 | | 2.20 + 0.25 |
| `solver` | 64 + 16 | 0.90 + 0.87 | 2.79 + 0.82 | 0.97 + 1.06 | 0.86 + 1.02 | 2.19 + 0.69 | 2.28 + 0.84 | 4.57 + 0.72 |
| `split` | 59 + 19 | 5.01 + 1.14 | 9.35 + 3.14 | 6.25 + 2.03 | 4.48 + 2.20 | 9.14 + 1.95 | 49% in 15 | 39% in 15 |
| `coupled` | 97 + 26 | 4.01 + 0.96 | 4.90 + 0.55 | 4.37 + 0.89 | 4.22 + 0.94 | 10.2 + 0.62 | 0% in 15 | 0% in 15 |
| `hotspot` | 133 + 13 | 4.38 + 0.21 | 5.56 + 0.35 | 5.09 + 0.48 | 1.95 + 0.65 | 4.50 + 0.35 | 44% in 15 | 32% in 15 |

On `ocean`, a placement took 25 s, and an overlap was 46% done after 40. Of 20 engineers' questions, 99% were answered within 10 s: slower halos queue for the cluster's CPU.

| Random jitter | CPU s a core; on the busiest | Half | 90% | Last | Computing | Sending and stolen | Idle between passes | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| `solver`, one node | 0.15; 0.28 | 0.62 | 0.67 | 0.79 | 7% | 20% | 46% | No tail |
| `solver`, everywhere | 1.40; 2.07 | 2.30 | 2.52 | 2.76 | 48% | 16% | 25% | A third more CPU time |
| `split`, everywhere | 3.27; 6.95 | 8.21 | 8.60 | 9.30 | 29% | 18% | 48% | Machines 21% slower, with 57% more CPU time |
| `coupled`, one node | 1.51; 2.56 | 2.95 | 3.20 | 3.86 | 34% | 16% | 36% | 40% more CPU time |
| `hotspot`, one node | 1.82; 3.46 | 3.29 | 3.57 | 4.30 | 41% | 15% | 35% | A fifth more CPU time |

So barriers are a third to a half of each, but the two passes' CPU time alone is near the target of 2 s. And work that is meant for lulls went on for up to 1.25 s into a user's run.

## With one chain of trials

**The question.** Trials now keep their tallies and hand their ends straight on, `why` does less, changed graphs are edited once, and work has an order on each core. What does each cell take on 300 machines now, alone and beside the centre?

[The manual](../docs/performance.md) has the tries. All were on one cluster, and the earlier engine did not run on it. Its first build read the ranks in 8% more CPU time than the cluster above.
Every digest that both clusters made was the same, though the engine had changed. The limit of a run is one pass at 1.9 ns an event.

| Command | Took | Limit | CPU s a core; on the busiest | Half | 90% | Last | Computing | Sending and stolen | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|
| `ocean`, jitter on one node | 0.33 | 0.05 | 0.07; 0.13 | 0.14 | 0.17 | 0.24 | 31% | 18% | 20% others, 19% inputs, 10% first task | Machines 16% slower |
| Its `why` | 0.15 | 0.03 | One server, 0.11 | | | | 63% | 19% | 17% reads | |
| `ocean`, jitter everywhere | 0.92 | 0.28 | 0.49; 0.64 | 0.56 | 0.63 | 0.84 | 70% | 14% | 9% others | Machines 16% slower |
| `solver`, jitter everywhere | 1.09 | 0.3 | 0.70; 0.91 | 0.81 | 0.88 | 1.03 | 71% | 16% | 8% others | 17% more CPU time |
| Its `why` | 0.44 | 0.03 | Three servers, 0.31 | | | | 77% | 3% | 9% its helpers | |
| `coupled`, jitter everywhere | 5.80 | 0.45 | 1.54; 4.54 | 1.38 | 1.80 | 5.60 | 51% | 16% | 18% others | One server had 4.5 s of CPU time. Not traced |
| `split`, jitter everywhere | 10.0 | 0.3 | 3.51; 6.26 | 6.66 | 7.03 | 9.95 | 36% | 15% | 42% the end of the slab before | Half as much CPU time again |
| `ocean`, from the seal, first on its machines | 63.0 | 4.7 | 34.8; 45.3 | 53.5 | 56.7 | 59.2 | 30% | 45% | 10% others, 6% tasks | 16% more CPU time |
| Its first `why` | 11.7 | | 2.99; 6.58 | 10.5 | 10.6 | 10.9 | 10% | 24% | 42% between stages | They waited too |

The build's shares are of its matching, at `7fb0b72d`, which sent 138 GB of slices. At `215f0629` it took 50.5 s and 9.1, against 45 and 7 for 0.6.0 on the other cluster. So no gain of the build is shown.

**What stands in the way,** worst first:

1. **Sweeps.** `split` gained nothing: its slabs are swept in turn several times, and then simulated. Periodic noise on it, and on all of `coupled`, takes over 25 s. Near ranks and timetables for `coupled` are not built.
2. **Changes of edges** take over 30 s. A drop stood at 100% of its simulation when it was cancelled, so its time is in a stage after that, which was not traced.
3. **The build's bytes,** as before.
4. **`coupled` has a tail:** nine tenths of its servers are done in a third of the time.
5. **`ocean` and `solver` are within 1.5 to 2 times their CPU time** under jitter everywhere. What is left is the noise's cost for each event, and a `why` of 0.2 to 0.5 s on one server.

## The tails, changed graphs and faults

**The question.** Which server holds `coupled` up, and with which calls? In which stage do a drop, an overlap, a merge and a placement spend their time?
What does a machine that dies or pauses in mid-run add, and does any server pass its memory? One machine shows none of these at this size.

Commit `c611380e`, 20 s to 3 minutes after each build.

| Command | Took | CPU s a core; on the busiest | Half | 90% | Last | What it showed |
|---|---|---|---|---|---|---|
| `coupled`, jitter everywhere | 6.5 | 1.7; 5.2 | 1.45 | 1.99 | 6.36 | A backup task on a server without the tiles fetched them from the straggler, which [then crawled](slow-servers.md) |
| `coupled`, slower compute | 7.7 | 1.7; 5.9 | 1.18 | 1.78 | 7.62 | The same. The straggler spent 45% of its core on sending |
| `coupled`, periodic jitter on one node | 17.2 | 5.6; 11.6 | 14.6 | 15.1 | 17.1 | 53% idle between tasks |
| `ocean`, a placement | 8.4 | 3.6; 5.9 | 8.06 | 8.14 | 8.30 | Two surveys, until 4.5 and 6.7 s, beside the trace's summary |
| A drop | Over 70 | 26; 48 | | | | A survey of 15.6 s, trials that never settled, and then sweeps in turn |
| An overlap | 31.8 | 12; 24 | 30.4 | 30.8 | 31.7 | A survey of 18.9 s, 60% idle |
| Its `why` | 25.9 | 7.2; 18 | 24.4 | 24.6 | 25.3 | A whole loss table, with 33 GB of cells |

After the mends, on other machines, `coupled` took 2.3 to 3.1 s under jitter everywhere, a placement 2.7 to 5.1, a drop 26 and an overlap 9.2 and 9.5 for its `why`.
Those machines also built `ocean` in 46 s where these took 59, so some of that is their speed. [The manual](../docs/performance.md) has every try. No server passed 2,734 MiB with the hour and 400 running jobs.

- **`hotspot`'s first what-if takes 144 s.** Its predictions have a range, unlike those of 0.6.0, and the tiles of the ends are [left for later](first-answer.md). On a first cluster, six runs in a row were cancelled after 20 s each, and each got further. No lull was waited for.
- **Periodic jitter on all of `ocean`** took 3.8 to 4.3 s at `a63686f2`, 25 s after the build, and 1.8 to 2.3 at `5b562c70`, 45 s after it. The wait for a backup was shortened between them. The cause was not traced.
- **`why` is a quarter of `split`'s time,** at 0.8 to 2.3 s.

The earlier tries, of `215f0629` and `407c166a`, with halos and latency changed by 60 for `ocean` and `split`:

| A what-if and its first `why` | `ocean` | `solver` | `coupled` | `split` |
|---|---|---|---|---|
| Steps | 8,500 | 394 | 13,000 | 516 |
| Random jitter of 2% on node 417 | 0.83, 0.66, 0.84 | 0.92, 0.89 | 2.4, 3.9 | 5.6, 4.7 |
| Everywhere | 1.27, 1.29, 1.35 | 1.57, 1.56, 1.53 | 4.7, 4.5, 6.5 | 8.9, 9.3, 12.0 |
| Calls 25% slower, or `ocean`'s halos 60% | 1.18, 1.39, 1.08 | 1.53, 1.67 | 4.5, 3.9 | 8.5, 5.8 |
| Compute as much slower | 1.03, 1.07, 0.94 | 1.72, 1.66 | 3.1, 3.9 | 6.4, 6.7 |
| 25 or 60 us more latency, with its range | 1.73, 1.52, 1.58 | 2.21, 2.39 | 12.1, 6.7 | 12.2, 12.6 |
| Periodic jitter on node 417 | 0.85, 0.80, 1.01 | 1.13 | 16 | Over 25 |
| Everywhere | 2.75, 2.43, 3.29 | 4.49 | Over 25 | |
| The recording, from its seal | 60 | 70 | 110 | 66 |

## On 470 machines

**The question.** Do servers that join later speed up a trace that was stored before? Fan-outs and connections at that size show nowhere else. No more than 500 machines could be had, so 1,000 and a centre of 2,000 jobs are not measured.

Commit `a63686f2`. The first 300 are the same in all columns. Each cell has runs with their `why`, and the first two after the join repeated earlier digests.

| `ocean` | 300 servers | 470, 15 s after the join | 70 s after it |
|---|---|---|---|
| Random jitter everywhere | 1.38, 1.29, 1.44 | 1.22, 1.05 | 1.47, 1.82, 1.28 |
| Slower halos | 0.87, 1.08, 1.14 | | 0.85, 0.96, 0.74 |
| More latency | 1.70, 1.66, 1.88 | 1.44, 1.31 | 0.98, 0.96, 0.94 |
| Periodic jitter everywhere | 4.24, 3.80, 4.26 | 2.22, 1.99 | 1.60, 1.57, 1.41 |

The first column is also nearer to the build, when second copies were missing, so not all of the gain is the new servers'.
Then one run was repeated 56 times, while one server was killed and later another paused for 10 s. Most took 0.5 to 0.8 s, the one at the kill 0.99, and the longest 1.05. All had one digest.
