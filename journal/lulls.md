# Templates without cuts: end windows in lulls

**Problem.** A [template](graph-build-speed.md) served only between two cuts. `split` has hardly any, and its windows ended
at arbitrary times, with each rank at another call. So no window repeated, and it built at a quarter of the speed of `ocean`.
The aim was 20 million events a CPU second on the generator's loops, and 15 million on real programs.

All times are of the build in memory on one thread, on a machine with two to ten runnable threads a core. One binary's time
swung by half from run to run. They are the least of three alternating runs, and small gains are given as cachegrind's instructions.

## Hidden waits rule out reuse on real recordings

A hidden wait adds an edge, and so changes the levels of its window. These are the calls that get one:

| Trace | Windows | Hidden waits a window | From templates |
|---|---|---|---|
| OpenFOAM, 6 ranks | 148 | 494 | 0 |
| Meep, 6 ranks | 100 | 488 | 0 |
| CP2K, 6 ranks | 120 | 79 | 0 |
| LAMMPS, 6 ranks | 17 | 38 | 0 |
| MITgcm, 12 ranks | 16 | 17 | 0 |
| FD4, 40 steps on 1,024 ranks | 17 | 2,929 | 0 |

Patching them into a template would save matching, but not levelling and encoding, and it needs windows with equal patterns.
Polls, time off the CPU and solvers' iteration counts all change a pattern. It was not built. A plan for real programs must
be for one turn of a loop, not for a window, with a window's tile stitched from many.

## Where a window can end

| Option | Verdict |
|---|---|
| At each rank's own turn of the loop | Not built. Windows stop being slices of time, and two things rest on that. A held send may have its cause in the peer's earlier turn, which is already encoded; the survey could prove a turn free of that. And model costs book a node's NIC in recorded order, which would then depend on the windows; that needs a change of the model |
| At a time when every rank computes before the same turn: a *lull* | Chosen. It is only a well-chosen time, so no edge or order changes |

The wrong guess was that ranks of a loop without collectives drift too far apart to have lulls. In `split` they stay within
2 us at 16,384 ranks, around blocks of 100 us. That is the generator's schedule, and a real job may have none: of 14 real traces,
lulls moved the windows of two, LAMMPS and Meep.

Each rank counts its turns, where it goes from receiving back to posting, and notes its longest block before every 2^k-th.
Surveys merge by intersecting those. A template may now begin and end at *rest*, where nothing is open.

| `split`, 4,096 ranks | ns an event | Windows from templates, of 60 | Tiles, bytes an event |
|---|---|---|---|
| Before | 224 | 0 | 1.93 |
| Lulls; the least used template makes room | 102 | 46 | 1.53 |
| Shards share equal plans, so all four templates of a step fit; fewer lulls are noted | 71 | 54 | 1.53 |

Times are for 6 steps, and the other columns for 4. At 16,384 ranks the peak memory fell from 815 to 738 MB.

Runs gain too. At 8,192 ranks, rows fill 16.0 lanes for 15.4, and jitter everywhere ran at 178, 224 and 221 M events a CPU second,
against 129, 133 and 130, with the same digest.

`coupled` gains nothing. Its coupler waits in MPI nearly all the time, and its output stays open, so it has no lull. It needs
templates that carry open halves, and ends that are alike without a lull.

## The general path

Every change here gave the same tiles, byte for byte. These are billions of instructions.

| Trace | Before | Clocks, marks and labels in runs | And the rest |
|---|---|---|---|
| OpenFOAM | 14.8 | 13.2 | 12.1 |
| CP2K | 13.9 | 12.5 | 10.7 |
| LAMMPS | 2.12 | 1.99 | 1.69 |
| MITgcm | 2.00 | 1.96 | 1.70 |
| GROMACS | 5.10 | 5.00 | 3.16 |
| FD4, 40 steps | 14.8 | 14.5 | 13.9 |

The rest was measured together: a first survey that only seeks steps; a fit that stops at its fixed point and selects where it sorted;
copying the calls outside polling loops in runs; ruling out most suspects before their rank is indexed; tables in place of searches for cuts.

That leaves 3,300 instructions an event for OpenFOAM, and about 3.4 million events a second, against a roof of 50 to 70 for decoding and one pass. Counting seven marks
for each event in the step finder is a quarter of its time, and no other file has over 6%. Counting them kind by kind, and keeping what changes in two
lines of the cache, were meant to halve that and gained nothing that could be measured: it is bound by its 60 instructions a mark, not by misses.
Sampling marks would change which steps are found, and was not tried.

## The check

The build before these changes was the oracle, on 14 real traces, six patterns with and without a stall, and 200 of the judge's programs.
Where lulls moved no window, the tiles were equal. In the other 52, so were the reports and the digests of five scenarios.
Calibrated model costs differed in three, since the calibration replays a sample of windows.
