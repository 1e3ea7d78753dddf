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
