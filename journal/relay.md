# The relay: runs with no cuts, or with one clock

**Problem.** A segment was one worker group's work, and each exchange cost it a trip. The hour of `split` took about
100 s on 300 machines, and periodic noise minutes. [Rounds](rounds.md) has the counts.

All figures here are from a 32-core machine under a load of 100 to 300, from a build without link-time optimisation. CPU
times scatter by a factor of two, and wall times by more. No figure is from separate machines unless it says so.

## The fault of planning in `split`

The planner joined `rows.div_ceil(segments)` rows of tiles into a group, with the segments rounded down. The
hour's 52 rows and 51 segments made that 2. Groups of about 12 then split the shards afresh, and read nearly every
tile from another server. It now rounds to the nearest. We found this by reading, and did not time it by itself.

It cannot be the whole story. A step has about 350 rounds, so a segment of ten has 3,500, which is over 3 s in trips
alone at 2 ms. On one machine two partitions took 5.0 s for nine steps, of which each waited 4.7.

## The sweep

| Design | Verdict |
|---|---|
| The engine's kernel with its sums switched off | Not built. Decoding, pricing and copying between tiles would stay on the serial path |
| Shifted loads over a grid, as in a standalone prototype of the bare recurrence | Not built. It needs a grid |
| One list of operations for all shards, in the order of their levels | **Kept** |

Posts go to one ring whose size is the furthest that any edge looks back, so a value that crosses shards is never copied.
An edge is two masked loads if its lanes lie in two runs, and otherwise a gather.

Three things stood between "only clocks" and the engine's checkpoint:

- **A carried value names its rank and region.** For a post that is known ahead. For a join it depends on the times, so the
  sweep notes the inputs of the few joins that outlast their window.
- **A slowed leg brings a fraction of a nanosecond from the slab before.** Warming up on the window before fails for ranks that
  wait rarely. The first leg is priced with a half, and put right by at most 1 ns when the baton comes.
- **Noise cannot be drawn ahead.** We had planned to. Detours lie on the predicted clock, and under jitter that is not known within
  a factor of two. The sweep keeps the engine's cursor, and finds its place again in each slab.

Nanoseconds an event, with 16,384 ranks and repeating noise everywhere; the best and worst of three:

| Step | `split`: unpack | Sweep | `solver`: unpack | Sweep |
|---|---|---|---|---|
| First version | 7.6, 8.0 | 0.66, 0.68 | 4.3, 7.0 | 0.40, 0.61 |
| A loop that calls nothing, and leaves at detours | 6.3, 7.7 | 0.48, 0.56 | 4.0, 7.4 | 0.28, 0.42 |
| Bases around the first lane, and prefetching while unpacking | see below | | 2.6, 3.2 | 0.28, 0.29 |
| The same, and `split` now built from templates with full rows | 2.3, 3.6 | 0.36, 0.37 | | |
| With 65,536 ranks | 2.4, 9.4 | 0.41, 0.47 | 2.5, 4.2 | 0.29, 0.55 |
| The engine, with 65,536 ranks | | 2.3, 4.3 | | 2.1, 2.3 |

In the first version `coupled` took 1.3 to 3.3 ns, in 64 bits, and `split` on 6 ranks 1.4 to 2.2.

**Against the roof.** A vertex of the prototype is 5 events of `split` and 6 of `solver`, so the sweep takes 2.1 and 1.7 ns a vertex, where the
prototype took 1 to 2. It reads 15 and 14 bytes a vertex, which at an assumed 20 GB/s for one core is 0.7 ns: the sweep is at about 40% of that roof.
The profile is flat over the loop's instructions. The prototype has one piece of work and one post for each exchange, while real programs
have one for each send.

For the hour as one segment that is 17 s for `split` and 12 s for `solver`, before batons: an extrapolation, and over the target of 10 s for the first. For `coupled` it is about 50 s.

We had expected unpacking to cost a fifth of the engine, as the prototype assumed. It costs as much as the engine, since it walks the same
tape and writes 2 to 3 bytes an event into fresh pages.

## On servers

The sweep only makes a task's start known early. So tasks, backups and saving are the ordinary ones, a failed sweep costs only time, and
each task's end checks its sweep for nothing, as both are stored under their hash.

The next server asks for the baton ahead, instead of being sent it, since a slab's server is chosen after that of the one before.

| Trace, 10 one-thread servers, 2 ms a round trip | Relay, seconds | Otherwise |
|---|---|---|
| `split`, 4,096 ranks, 9 steps and no cut, jitter everywhere | 1.05, 0.84, 0.66 | 5.05 on two partitions |
| The same with jitter on one node | 0.60, 0.62 | 1.41 on one partition |
| `solver`, 4,096 ranks, 30 steps, coscheduled on one clock | 1.07, 2.48, 1.86 | Not timed |

`benches/relay.py --servers 8 --seed 11` has 4,096 ranks and about 45 M events. Both releases ran at the same time, and the new one has other gains too. Seconds:

| Trace and scenario | 0.1 ms: 9e84fc9 | Relay | 2 ms: 9e84fc9 | Relay |
|---|---|---|---|---|
| `split`, jitter | 1.87, 2.64, 1.82 | 0.50, 0.60, 0.65 | 2.85, 3.21, 2.85 | 0.36, 0.47, 0.63 |
| `split`, slower halos | 3.08, 1.60, 6.90 | 0.44, 0.41, 0.61 | 2.71, 2.64, 2.38 | 0.45, 0.83, 0.50 |
| `solver`, coscheduled | 3.58, 3.80, 2.12 | 1.24, 1.16, 0.98 | 3.38, 3.26, 3.54 | 0.74, 0.37, 0.50 |
| `coupled`, jitter | 1.93, 1.43, 2.01 | 1.41, 0.99, 1.30 | 3.85, 4.48, 4.63 | 1.62, 1.14, 0.98 |

| One server on 6 quiet cores, periodic noise on one clock | Relay, seconds | One partition | Random noise |
|---|---|---|---|
| OpenFOAM, 6 ranks, 22 M events | 0.22, 0.25, 0.24 | 0.44, 0.44, 0.40 | 0.19, 0.20, 0.21 |
| OpenFOAM, 3.6 M events | 0.054, 0.056, 0.048 | 0.076, 0.063, 0.070 | 0.066, 0.054, 0.067 |
| CP2K, 6 ranks | 0.044, 0.044, 0.049 | 0.063, 0.053, 0.055 | 0.059, 0.064, 0.055 |
| FD4, 1,024 ranks | 0.31, 0.33, 0.38 | 0.46, 0.33, 0.53 | 0.31, 0.30, 0.42 |

FD4 gained too little for three times the CPU time, so a relay must now promise a factor of 1.2.

**Faults,** on the `solver` above, which took 1.9 to 2.9 s between them. A pause: 3.1, 3.5 and 3.3 s. Quarter speed: 2.9 and 3.1 s. A kill: 3.7 s.
A second kill took 22.6 s, since the two servers had held both copies of some tiles, which were built again. Every digest was the same.

Two faults of our own showed. In virtual time, a stuck server with three slabs held the relay up three times, so now all its slabs move when a
backup wins. On real servers, a dead one refused a slab three times within a millisecond, which left it to the engine; now one failure sets it aside.

**Placement.** Whole windows on one server suit the relay, but would make that server feed a whole group on a fast network, where groups
win. So first copies stay split by ranks, and second copies lie by windows. The price is that more pairs of servers hold both copies of some tile.

## On 300 machines, and what that showed

`solver` with coscheduled noise took 49 to 53 s, where the sweep explains 12 to 20, and `split` 7 s, where a server works for 3. The busiest server had read 1.9 GB.

**Tasks went to servers without their tiles.** We drove the two schedulers in virtual time, with 300 servers and 1,200 slabs. A server's slabs get their starts within milliseconds of each other, and it had
two slots. So 675 of 1,229 engine tasks were taken by a server that had to fetch them, at about twice the cost of running them. With rounds, where they come apart, none was. A server in a relay now has six more slots. The leader spent 0.3 to 0.7 s in the scheduler and
0.06 in the relay's own; runs with a segment for every eight servers now go through teams.

**Teams then made every slab remote.** On 32 machines with a 300th of the hour each, `split` still took 7.2 to 8.4 s, with 37% of the CPU time in the network and 1.5% in sweeps. The copy of a whole window lay half
the cluster away, and so in the other team. Our trials on one machine had too few servers for teams. That copy now lies on a member of the row's own crew.

**A difference is a chain too.** There, periodic noise on one node of `solver` took 4.0 to 4.5 s for a tenth of the hour: it keeps one clock, and one core followed the difference, at 1 ns for each event of the trace. With 20 cores
for each segment such a run is now relayed on all ranks, since its sweeps [pass over most sections](quiet-sections.md).

**Fresh pages.** Filling new memory ran at 0.3 to 0.6 GB/s on our virtual machine, and reading it at 22. Clearing pages was 30% of the servers' CPU time in a relayed run. So swept slabs leave their buffers, routes
and tables to the next. On 16 servers, a repeated run of 550 M events went from 5.4 to 6.8 CPU seconds to 4.6 to 4.8 at best; the machine was too busy to say more.

## Columns

Windows of a loop have the same wiring, so what depends on it alone is now worked out once, as a *route*, and a tile is priced by itself while it is in the cache. Two kernels were built on that.

- **Rows** ([patch](paths/sweep-by-rows.patch)): a row's edges and pieces in two counted loops, with the clock in a register, and a width for each length.
- **Columns:** rows that need nothing from each other run an operation at a time, with one width for all. Those that meet a detour are noted without a branch, and mended together.

Nanoseconds an event, the least of five. All three shared one core of a busy machine, in turns of milliseconds, which was the only way to compare them: its speed wandered by a factor of three.

| 65,536 ranks | Unpack: before | Rows | Columns | Sweep: before | Rows | Columns |
|---|---|---|---|---|---|---|
| `split`, jitter everywhere | 1.95 | 1.34 | 1.55 | 0.36, 0.40 | 0.51, 0.52 | **0.30, 0.34** |
| `split`, jitter on a node | 1.89 | 1.30 | 1.50 | 0.28 | 0.35 | **0.24** |
| `coupled`, jitter everywhere | 5.0 | 5.5 | 6.8 | 2.4 | 0.9 to 1.7 | 1.3 |
| `coupled`, slower halos | 4.8 | 4.2 | 4.8 | 0.70 | 0.49 | **0.38** |
| OpenFOAM, 6 ranks | 8.8 | 11.5 | 12.8 | 1.04 | 0.13 | 0.17 |
| Bytes an event, `split`; `coupled`; OpenFOAM | 3.0; 2.7; 6.8 | 1.7; 3.0; 10.1 | 1.9; 3.8; 11.1 | | | |

OpenFOAM's sweep gains from [passing over quiet sections](quiet-sections.md), and `coupled` from lanes of 32 bits, whose zero now follows the clocks from window to window. Columns were kept: a sweep is serial and
unpacking is not, and [the wavefront](wavefront.md) orders single operations. The price is up to half as much again for unpacking where no window repeats.

We had expected rows to take 12 cycles and be four times as fast as the interpreter. They compiled to 200 instructions, mostly for bounds and for unpacking three widths, and were slower. Columns have about 80 a row. With everything in the
second cache, on 8,192 ranks, they still took 0.22 ns, so the core binds; the roof, from 1.9 bytes an event at 22 GB/s, is 0.09. Three quarters of the time for a detour was one cache miss, and asking for all of a column's at once took the sweep from 0.45 to 0.41.
Loading lengths past the cache, and asking ahead for clocks and values, changed nothing.

## Whole runs after that

Six one-thread servers at 2 ms a round trip, 4,096 ranks and about 45 M events, on a machine under a load of 110. The three builds ran in turn. Seconds, and the least CPU seconds:

| Trace and scenario | 9e84fc9 | 8d6db6b | Now |
|---|---|---|---|
| `split`, jitter | 2.91, 2.67, 2.59; 2.4 | 0.42, 0.36, 0.51; 0.91 | 0.24, 0.29, 0.27; 0.49 |
| `split`, slower halos | 2.63, 2.48, 2.58; 2.4 | 0.41, 0.39, 0.44; 0.95 | 0.26, 0.29, 0.26; 0.48 |
| `split`, jitter on a node | 2.68, 2.42, 2.51; 2.2 | 0.50, 0.41, 0.41; 0.88 | 0.23, 0.26, 0.27; 0.44 |
| `solver`, coscheduled | 3.60, 3.31, 3.52; 1.9 | 0.91, 0.49, 0.30; 0.57 | 0.52, 0.29, 0.34; 0.45 |
| `solver`, periodic on a node, as a difference | 0.52, 0.59, 0.52; 0.18 | 0.58, 0.58, 0.57; 0.23 | 0.55, 0.70, 0.59; 0.25 |
| `solver`, jitter, which is not relayed | 2.72, 2.88, 3.00; 2.0 | 0.42, 0.43, 0.63; 0.72 | 0.70, 0.72, 0.57; 1.02 |
| `coupled`, jitter | 2.31, 2.91, 2.83; 1.7 | 0.55, 0.50, 0.66; 0.93 | 0.53, 0.48, 0.60; 0.73 |
| `coupled`, slower halos | 2.92, 2.37, 2.15; 1.5 | 0.57, 0.47, 0.35; 0.70 | 0.44, 0.39, 0.39; 0.54 |

We did not find why `solver` with jitter was slower in that trial. `hotspot` on 65,536 ranks and four servers took a median of 2.0 s with jitter and 2.2 with slower halos, and its even twin 2.4 and 2.2, under a load of 180.

**Faults with overlapping sweeps,** on 26 servers, `split-uncut` with 16,384 ranks and 118 M events. Runs took 0.9 to 1.1 s between faults, and one 2.4. A pause: 1.43, 1.23 and 1.40 s. Quarter speed: 1.08, 1.37 and 1.01. A kill: 1.54. Every digest was that of one partition.
The hour's slabs are 7 to 15 times as large, and so is what a backup must fetch.

**One machine.** On six busy cores, the larger OpenFOAM took 0.24 to 0.29 s with periodic noise on one clock, as before, and 0.11 to 0.18 with random noise. One partition took 0.17 to 0.25 s with a quarter of the CPU time, so the relay
gains there only if the cores are free. Unpacking binds.

## Not built

- **Folding a post's offset into the edges that read it,** in shards with no noise. It should about halve the operations of `solver` under noise on one node.
- **No sweep for the run as recorded,** whose starts are in the tiles' inputs.
- **Anything for `coupled`,** whose hour is 15 s of sweeps with slower halos and 50 s with jitter. Its collectives are no cuts, and hold most ranks. Splitting its ranks costs a trip for each of 15,000 steps. Its ocean and
  atmosphere could be swept side by side between couplings, for a third at most.
