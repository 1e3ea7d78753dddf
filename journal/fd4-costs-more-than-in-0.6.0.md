# What-ifs of real traces take more CPU time than in 0.6.0

**Problem.** Runs of real traces took 1.4 to 2.3 times the CPU time of 0.6.0, and jitter on one rank of FD4 eight times. The aim was that none be slower.
**That was missed:** a run and its first `why` still take 0.9 to 1.8 times as much. The eightfold case is mended.

## Causes and changes

Unless a table says otherwise, the figures are a server's CPU seconds for one `run --fresh`, with four threads. The machine had two to four threads for each core, so differences under a fifth
mean little. The changed builds had no LTO, and the other two had. FD4 has 1,024 ranks and 13 million events.

| Cause | Change | What it gained |
|---|---|---|
| A difference was split into slabs, and the pass went on with all ranks if any gave up. A short slab has no savings to set against a burst | A difference of up to 90 million events stays whole, unless a cluster has ten cores for each pass | Jitter on one rank of FD4: 1.0 to 1.3 s to 0.32 to 0.42, but for 2 seeds of 9 |
| Those seeds gave up late. Every wide section counted against a task for good, though only a sixth of all tiles woke | Narrow sections make up for wide ones | All of 12 seeds now finish. So does a share of 8% (1.1 s to 0.5), and `--slow-compute rank=1,by=5%` simulates 19 million events for 39 |
| Three passes side by side each split the ranks among the cores, and spun | They share the cores, and those that fill them get no trials | With `--partitions 1`, which is what it now chooses, slower calls took 1.3 s for 1.7 to 2.4 |
| A pass for an end of the range read and joined three whole tiles for each that it used | It reads the ends' file alone, and a server of a cluster keeps that end's programs and inputs | 838 MB of tiles became 348. It was not timed apart from the row above. Reading, joining and their page faults had been a fifth of the profile |
| A step's [ceiling](cost-of-measuring.md) looked up every flight's path, and added up ranks in a tree on one thread | It needs no paths, and sums are sorted lists | A healthy `why` on 65,536 ranks: 0.46 to 0.24 s, one try each. **On a quiet cluster it waits as long as before** |

The names are those of `benches/real_traces.py`. These are FD4's runs on three seeds, with the builds in turn. Before and after, every digest, range and `why` was the same.

| What-if | 0.6.0 | Before, `c611380e` | After | The three builds' `why`, as medians |
|---|---|---|---|---|
| `calls` | 1.51, 1.06, 1.04 | 2.17, 1.57, 1.69 | 1.27, 1.31, 1.19 | 2.07, 2.47, 2.18 |
| `rank` | 1.10, 0.95, 0.84 | 1.80, 1.52, 1.83 | 0.72, 0.94, 0.82 | 1.62, 1.90, 2.11 |
| `jitter` | 0.70, 0.72, 0.77 | 1.13, 1.19, 1.39 | 0.99, 1.05, 1.20 | 0.20, 0.20, 0.23 |
| `one` | 0.81, 0.19, 0.21 | 1.38, 1.32, 1.26 | 0.40, 0.37, 0.40 | 0.20, 0.20, 0.23 |
| `region` | 0.76, 0.65, 0.92 | 1.65, 1.55, 1.33 | 1.27, 1.03, 1.06 | 0.18, 0.26, 0.23 |
| `two` | 1.10, 1.15, 0.95 | 1.56, 1.59, 1.82 | 1.33, 1.56, 1.46 | 0.46, 0.52, 0.44 |
| `node` | 0.65, 0.82, 0.72 | 1.44, 1.12, 1.19 | 0.97, 1.13, 0.98 | 0.21, 0.21, 0.18 |
| `file` | 1.10, 1.15, 1.12 | 1.99, 1.85, 1.36 | 1.33, 1.58, 1.38 | 0.28, 0.29, 0.23 |

On three servers of two threads, `calls`, `jitter` and `one` took 1.6, 0.9 and 1.2 s with 0.6.0, 1.9, 1.5 and 1.1 before, and 1.5, 1.1 and 0.5 after. Those are medians of three.

## Wrong guesses

- **That noise drawn from waits spreads further.** The first comparison had one seed. On the exact clock, 2 seeds of 8 gave up too, and 0.6.0 took four times as long on one seed of five.
- **That the ceiling's serial sums were the healthy step's wait.** They were under a third of its CPU time. Its timeline on three servers shows about 90 ms on one thread beside the loss table's sums by rank,
  and then two ceilings in turn, of about 70 ms each. Those send a cell for each rank and region to the server that was asked.

## On a quiet machine

Release builds of `52b03a40` and 0.6.0 took turns on 32 virtual CPUs with AVX2, with seed 90417. Each list has the three turns in order.
The host held the virtual CPUs back for 41, 28 and 177 s in all during ours, and for 59, 8 and 105 s during 0.6.0's. Each turn took 37 to 53 s.

A billion events of `ocean` on 8 servers, by `benches/main_job.py` with a `--run` for each row, in seconds. The noise has a share of 2%, and the second source 1% in detours of 100 us.

| | `run` | `why` | 0.6.0's `run` | Its `why` | Median CPU for both, now and then |
|---|---|---|---|---|---|
| Halos 20% slower | 0.21, 0.16, 0.23 | 0.07, 0.05, 0.07 | 0.31, 0.18, 0.22 | 0.37, 0.30, 0.32 | 4.0 and 8.7 |
| Jitter on one node | 0.05, 0.05, 0.07 | 0.05, 0.04, 0.05 | 0.61, 0.45, 0.60 | 0.08, 0.05, 0.06 | 0.5 and 0.8 |
| Jitter everywhere | 0.24, 0.22, 0.31 | 0.06, 0.06, 0.06 | 1.18, 0.84, 1.05 | 0.10, 0.07, 0.06 | 5.4 and 14.4 |
| Periodic jitter everywhere | 0.62, 0.58, 0.72 | 0.06, 0.06, 0.07 | 1.01, 0.64, 0.69 | 0.22, 0.07, 0.08 | 15.6 and 16.5 |
| `region=halo` | 0.38, 0.37, 0.43 | 0.07, 0.07, 0.08 | 1.35, 0.81, 1.10 | 0.08, 0.06, 0.07 | 8.0 and 14.6 |
| Two sources | 0.50, 0.50, 0.51 | 0.12, 0.13, 0.12 | 1.37, 1.05, 1.65 | 0.15, 0.11, 0.12 | 11.9 and 19.7 |
| `shared=node` | 0.99, 1.26, 1.24 | 0.06, 0.06, 0.07 | 0.94, 0.80, 1.23 | 0.10, 0.05, 0.06 | 14.9 and 13.3 |
| A file of 250 detours | 1.43, 4.95, 1.65 | 0.08, 0.08, 0.08 | 2.69, 1.21, 1.89 | 0.20, 0.08, 0.10 | 26.4 and 26.1 |
| `generate`, and the first `why` | 17.7, 10.3, 16.0 | 0.78, 0.70, 0.84 | 17.6, 11.0, 17.5 | 0.85, 0.71, 0.81 | |
| A later `why` about a healthy step | | 0.27, 0.25, 0.24 | | 0.06, 0.04, 0.05 | |
| `stalls` | | 0.05, 0.06, 0.05 | | 0.04, 0.04, 0.04 | |

The run of 4.95 s and 0.6.0's of 2.69 are unexplained. The first used about the usual CPU time, and the second over twice that.

Real traces on an embedded server with four cores, in milliseconds for a run and its first `why`. Each figure adds their medians of five, or of three with 32 seeds, and the median CPU time is in brackets.
The traces are `mitgcm-12`, `lammps-melt-4-flush` and `hpcc-4`. The last two have one region, so their `region` selects all work. FD4 was not at hand on that machine.

| | MITgcm | 0.6.0 | LAMMPS | 0.6.0 | HPCC | 0.6.0 |
|---|---|---|---|---|---|---|
| Import, and the first `why` | 275, 294, 266 (428) | 229, 203, 221 (350) | 199, 297, 212 (368) | 203, 194, 252 (332) | 150, 189, 165 (250) | 171, 148, 177 (255) |
| `calls` | 53, 64, 59 (47) | 46, 40, 57 (36) | 67, 83, 69 (127) | 100, 92, 114 (102) | 102, 128, 99 (99) | 87, 74, 122 (75) |
| `rank` | 68, 86, 85 (71) | 57, 42, 63 (49) | 115, 156, 123 (121) | 110, 101, 103 (105) | 119, 114, 86 (104) | 84, 81, 125 (73) |
| `jitter` | 41, 58, 49 (34) | 35, 27, 42 (25) | 39, 57, 49 (42) | 35, 30, 41 (30) | 65, 81, 55 (56) | 66, 53, 80 (54) |
| `one` | 42, 53, 52 (38) | 35, 28, 38 (23) | 39, 57, 47 (41) | 30, 34, 34 (27) | 60, 85, 55 (50) | 63, 52, 79 (51) |
| `region` | 45, 52, 57 (39) | 40, 26, 42 (27) | 41, 57, 44 (40) | 41, 31, 40 (33) | 57, 84, 61 (55) | 55, 50, 78 (44) |
| `two` | 41, 58, 55 (42) | 36, 28, 43 (25) | 42, 56, 47 (44) | 41, 31, 34 (28) | 61, 87, 60 (53) | 60, 49, 80 (48) |
| `node` | 39, 54, 50 (39) | 33, 28, 44 (24) | 36, 52, 38 (31) | 40, 32, 38 (33) | 55, 74, 57 (47) | 65, 51, 79 (53) |
| `file` | 41, 68, 61 (46) | 36, 37, 51 (25) | 42, 57, 45 (39) | 48, 36, 46 (39) | 72, 86, 65 (64) | 59, 55, 86 (47) |
| `jitter`, 32 seeds | 73, 89, 77 (137) | 52, 49, 82 (85) | 227, 263, 244 (738) | 215, 157, 223 (564) | 112, 143, 107 (214) | 82, 69, 107 (131) |

## Left

- **FD4's and HPCC's ranges have a second end,** which makes three passes for two. FD4's runs take about as long for each pass as in 0.6.0.
- **Each wait draws noise.** That block is a fifth of the kernel on LAMMPS. A bound from the integer alone, made exact only when work reaches it, might save half of that. It was not built, since it would not close a gap of 1.3 to 1.6 times.
- **MITgcm's `why`** takes about 10 ms more. That was not profiled.
- **`shared=node` and measured files** are swept in turn, and the engine's pass no longer overlaps the sweeps.
- **One slab of a difference that gives up still ends it for all.** A cluster with ten cores for each pass so simulates all of FD4. That slab alone should go on with the engine.
- **A difference now gives up later** where bursts and narrow sections alternate. It is still never dearer, so far, than simulating all ranks, so at worst a run takes 1.75 passes.
- **An end's tiles lie in one piece with the other end's and their detail,** so a server without them in memory reads about twice what it uses. `serve --alone` keeps no programs.

## The medians of 0.7.0

Real traces are mostly slower than with 0.6.0, whose medians are in brackets. They had one server with four threads. FD4 ran on a busy machine, so its row is CPU time.

| Milliseconds | Calls 20% slower | Jitter everywhere | On one rank |
|---|---|---|---|
| MITgcm, 12 ranks | 59 (46) | 49 (35) | 52 (35) |
| LAMMPS, 4 ranks | 69 (100) | 49 (35) | 47 (34) |
| HPCC, 4 ranks | 102 (87) | 65 (66) | 60 (63) |
| FD4, 1,024 ranks | 3,450 (3,110) | 1,310 (930) | 600 (420) |
