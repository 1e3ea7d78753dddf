# Spreading a run over the cluster

Where cuts abound, [a server now owns whole segments](whole-segments.md). Crews remain for the other traces.

## The problem

One set of partitions across 300 machines makes every allreduce a 300-way round, lets the slowest machine
set the pace, and loses the whole set's work with any one of them. Segments are independent, so time can
be split as well as ranks.

## Options

| Option | For | Against |
|---|---|---|
| All servers partition the ranks | Simplest | The above. On 32 processes `split` and `coupled` run this way, at 2.2 to 2.5 times `ocean`'s cost an event |
| Each server takes whole segments | No frames at all | Needs cuts, so it would be a second engine beside the partitioned one; a whole window in each server. Not built |
| **Crews**: a few servers partition the ranks, and crews take different stretches | One engine; a fault or a slow machine touches one crew | Tiles must lie where the crew is |

The build lays tiles out as rows of windows, each held by four servers. A crew takes its own row first and
then the end of the fullest other. An idle crew also repeats a stretch that has taken twice the usual time,
which is safe because both give the same result.

## What measuring changed

| Seen | Cause | Change | After |
|---|---|---|---|
| 14 machines: 14 s a run, the slowest working 12 s and the mean 9 s | A crew goes at its slowest member's pace | Shards move to faster members between stretches, and stretches shrink towards the end | 9.5 s on 32, but see below |
| `solver`, 5 steps, 32 processes: 13.3 s with 3.5 cores busy | With jitter it is one segment, which crews took turns at | Join crews when segments are few | 6.2 s |
| `hotspot`: 2.6 s became 4.2 s | Joining wanted two segments a crew, and joined crews read remote tiles | Join only when segments are fewer than crews | `solver` on 32 machines went from 67 s, beside another run, to 38 s |
| `hotspot` 1.65 times its even twin | Neighbouring stretches have the hot patch on the same member | A crew's stretches lie far apart in time | See the performance page |
| A shuffled token ring: 28 s on four servers, 0.8 s on one | The planner counted ranks, not events | A short run counts its ranks for less | Not timed again |
| A one-off delay replayed 1/36 of the trace | Reuse went by stretch | Reuse by segment; totals of the pieces are replayed when asked for | 0.5% of the events |

## Wrong guesses

- `hotspot`'s slowdown was first put down to joining crews alone. Smaller windows had also begun to end
  inside its long allreduce, which lost most of its cuts. A window may now run to twice its size to reach
  one: 2.24, 2.90 and 2.70 s became 1.31, 1.64 and 1.31 s (60 steps, 32 processes, a busy machine).
- The 14 s above came from an incremental build, in which `Nanos::add_assign` was a call. So the gain in
  that row is partly the compiler's, and the two were not measured apart.
- Moving shards is not free. Reading tiles rose from 0.5 s to 1.2 s a machine, since moved tiles cross the
  network.
- Four stretches at once on one core cost 13% more CPU time than two, and bought nothing on `ocean`. It is
  three now.
- Taking over stretches was meant to cover bad machines too. It does not cover a slow disk or link,
  because the crew that takes over reads the tiles from that same machine: 49 to 60 s instead of 9.6 s.
  Asking the second holder after a short wait is the thing to try. [It now is](slow-servers.md).

## Machines

Clusters of 14, 32 and 56 machines were measured. Two requests for more came up short, and one for 245
more was refused, so 300 and 1,000 were only tried as processes on one machine.

## With the contracted engine

All on a quiet 32-core machine with `ocean`, 65,536 ranks, 160 steps and jitter everywhere: medians of
three, in seconds, which scatter by about a tenth. The first two tables are from before the AVX2 kernel,
when a core did 57 M events/s.

On one server, by partitions a stretch, with as many stretches at once as cores and memory allow:

| Spare stretches, open segments | 1 | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| 0, 1 | 2.18 | 1.38 | 1.24 | 0.90 | 0.80 | 0.78 |
| **0, 4** | 2.12 | 1.40 | 1.08 | 0.80 | **0.69** | 0.71 |
| 2, 1 | 2.13 | 1.40 | 1.00 | 0.86 | 0.80 | 0.89 |
| 2, 4 | 2.32 | 1.72 | 0.99 | 0.93 | 0.85 | 0.82 |

We expected stretches of one partition to win, since they need no frames. They used no less CPU time
(17.8 s against 16.6 s), and each holds a whole window, so memory probably kept most cores idle.
Spare stretches, which the old engine liked, cost up to a fifth more. So a large server takes two
stretches of half its cores, and no spare.

On eight servers of four threads, in crews of four:

| Partitions a server, spare stretches, open segments | 1, 0, 1 | 1, 2, 4 | 2, 2, 4 | 4, 0, 1 | 4, 0, 4 | 4, 2, 64 |
|---|---|---|---|---|---|---|
| Seconds | 1.39 | 1.09 | 1.06 | 1.16 | 0.89 | 0.95 |

Crews keep one spare, for a real network and for `hotspot`. Crews of one server were not measured.

With those choices and the AVX2 kernel, 32 cores did 1,539 M events/s on 0.7 billion events, which is
79% of what 32 independent runs did together. Each stretch ends with about 20 ms of merging and encoding
on one thread, so a server's stretches now grow with its cores; that was not timed again.

**A stretch's size** is also what a question pays. Totals are stored by stretch, and `waits` over a part
of one simulates the smaller side again: the part, or the rest, which it subtracts. So a stretch has at
most 150 to 400 million events, by its cores. `waits` over 50 steps took 1.1 s on one server and 1.9 s
on the eight. Most of its CPU time went to the two windows at the ends, which are needed in detail.

**A difference** runs on the server that holds the first selected shard's tiles. Jitter on one node cost
1.1 CPU seconds on the eight servers when any of them took it, and 0.2 s after; the kernel also became
faster in between.

**Passes side by side.** Under fault injection, runs with 18 seeds over several partitions overran their
limit: passes went one after another, and each paid all its round trips. Now as many go at once as
memory allows, which for a large trace is one. For `solver` with 64 ranks on three servers of a busy
machine, 3.2 s became 1.1 s, and 15.7 s became 3.8 s with `--protocol ordered`.

**Periodic noise** needs one unbroken clock, so it has one stretch at a time and no segment to fill a
wait. It costs 0.8 to 0.9 times a plain run on one server, but 2.2 times on the eight.
