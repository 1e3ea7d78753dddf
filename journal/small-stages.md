# The kernel on real programs

**Problem.** `ocean` ran at 400 M events/s on one core, and real programs at 14 to 140 M. They have about one row a stage,
since a solver has a cut in each iteration, and a short trace got a shard for every two or three ranks.

Rates are M events a CPU second with 2% jitter, from `examples/run_speed.rs` with thin LTO. The machine was busy, and a core
ran at one of two speeds, 1.75 times apart. Each cell is before and after, on the same core in the same minute, and is good to
about a tenth at best. Every timed run gave the same digest and totals.

| Change | Gain |
|---|---|
| All the stages of a tile that can run are one call of the kernel | OpenFOAM 70 to 129, CP2K 51 to 66, MITgcm 34 to 48, LAMMPS 16 to 18, POP-like 136 to 156. Nothing on `ocean`, `split`, `coupled` or FD4 |
| Ranks with 8,192 events each get whole bundles | LAMMPS 18 to 78, MITgcm 40 to 260 |
| **Dropped:** shards that grow four times as fast with the trace | `coupled` 135 to 196, `hotspot` 171 to 240, at 4,096 ranks and 7 M events. But noise on one node then wakes twice the ranks, and long traces have such shards anyway |
| The reference LZ4 decoder, with near origins and wide times from permutations; not timed apart | `split` 166 to 177, `coupled` 178 to 195, CP2K 71 to 79, POP-like 151 to 162, FD4 56 to 60, `hotspot` nothing |
| Who caused each wait is queued, and added up 256 at a time | Within the scatter. It was 4% of the profile |
| No prefetching in a tile that has no inlets | 2 to 3% on OpenFOAM and CP2K |
| `ordered` works out the ends of a row's waits in one vector | OpenFOAM 11 to 17, CP2K 10 to 12, MITgcm 7.2 to 9.1, LAMMPS 4.5 to 5.5, FD4 nothing |
| Model costs on one node go by levels, with cheaper pricing | OpenFOAM 9.6 to 13, CP2K 8.4 to 11, MITgcm 10 to 14.5, LAMMPS 6.2 to 8.9 |

Leaping over fine noise did not slow the default noise: `ocean` with 4,096 ranks ran at 386 to 394 in 9e84fc9, and at 388 to 395 after.

## Wrong guesses

- **Prefetching** costs over 30 instructions a row, so we expected small jobs to gain much without it. They gain 2%, and `ocean` loses 20%.
- **Page faults** led the first profiles. They were the trace's loading, and not the runs.

## What is left

- `ocean` did not move: 380 to 410 on a core that shares its processor, and 500 to 560 on one that does not. Its profile is flat: work and posts 23%,
  noise 19%, accounts 13%, edges 12%, copying between shards 7%.
- A job of one bundle is a chain of dependent vectors, with about 45 instructions to unpack each piece of work.
- FD4 has 5 lanes a row, windows too long for narrow lanes, and wiring that never repeats. Decoding that is a quarter of its run, and gathers an eighth.
- **Model costs on FD4** run at 4 to 5, against about 7.5 in 0.1.0. Decoding detail and packing times again is a third, the scheduler a fifth, and nothing else over 7%.
  The cure is to price programs without their detail, which needs each piece's sends in the format.
