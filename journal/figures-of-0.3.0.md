# One machine's figures of 0.3.0 and 0.4.0

The first section is of 0.4.0. All others were measured on 0.3.0, beside 0.2.0, when questions read a sample of a large run and periodic noise did not keep one clock.
[Performance](../docs/performance.md) has the current figures.

Generated traces have 65,536 ranks, and runs have `--jitter share=2%` on every node unless a row says
otherwise. Figures are medians of three rounds, and brackets hold the lowest and highest. Differences under
about 10% are within the scatter.

## Against 0.3.0

    benches/costs.py --binary BINARY --seed 11

Seconds for each whole command, given in this order, in three rounds in which the releases took turns on 32 otherwise idle
virtual CPUs of an AMD EPYC. The large trace is 200 steps of `ocean` on 65,536 ranks, about a billion events, on 8 servers.
The small one is 50 steps on 256 ranks, and each command starts its own server.

| | Large | 0.3.0 | Small | 0.3.0 |
|---|---|---|---|---|
| `generate`, to the first answer | 9.3 (9.1-9.9) | 9.5 (9.0-14.0) | 0.29 | 0.29 |
| Halos 20% slower | 0.18 (0.16-0.19) | 0.18 (0.16-0.20) | 0.05 | 0.05 |
| 2% jitter | 0.20 (0.19-0.22) | 0.20 (0.19-0.22) | 0.06 | 0.05 |
| The first `why` | 2.8 (2.8-2.9) | 0.20 (0.19-0.22) | 0.06 | 0.07 |
| The same again | 0.10 (0.01-0.11) | 0.01 (0.01-0.02) | 0.08 | 0.07 |
| `diagnose`, after it | 0.52 (0.49-0.54) | 1.3 (1.3-1.4) | 0.16 | 0.13 |
| The first `why` on the slower halos | 14.1 (13.7-15.0) | 0.43 (0.41-0.44) | 0.18 | 0.15 |
| `export` as CSV; `import` of that | | | 0.64; 0.49 | 0.47; 0.43 |
| A server's peak memory, in MiB | 987 (974-1,023) | 1,011 (1,000-1,014) | | |

The first question about a run reads all of it, where 0.3.0 read a sample of a large one.

## Runs on one core

| Trace | M events | Time | 0.2.0 | M events/s | 0.2.0 |
|---|---|---|---|---|---|
| `ocean` | 200 | 0.47 s (0.42-0.48) | 0.50 s | 424 | 397 |
| `ocean`, periodic noise instead | 200 | 0.41 s (0.37-0.44) | 0.44 s | 490 | 456 |
| `ocean`, halos 20% slower, no jitter | 200 | 0.34 s (0.31-0.35) | 0.41 s | 588 | 491 |
| `solver`, whose size varies with the seed | 72 to 111 | 0.21 s (0.18-0.26) | 0.25 s | 407 (403-422) | 350 |
| `split` | 79 | 0.23 s (0.21-0.24) | 0.44 s | 338 | 179 |
| `coupled` | 86 | 0.35 s (0.33-0.36) | 0.41 s | 246 | 212 |
| `hotspot` | 99 | 0.46 s (0.45-0.49) | 0.61 s | 213 | 162 |
| `irregular`: 4,096 ranks, fresh wiring in every step | 20 | 0.18 s (0.18-0.19) | 0.21 s | 106 | 92 |
| MITgcm on 12 ranks | 0.46 | 11 ms (10-11) | 26 ms | 44 | 18 |
| LAMMPS on 8 ranks | 0.15 | 10 ms (9-11) | 29 ms | 16 | 5 |
| HPCC on 4 ranks | 0.42 | 10 ms (10-11) | 12 ms | 42 | 36 |

The three real traces are so short that a command's fixed cost counts heavily.

A change to a few ranks simulates [only what differs](../crates/sim/ENGINE.md#only-what-differs). Jitter on one node of the
200 M `ocean` events takes 16 ms (15-18) of the server's CPU time, and 15 ms in 0.2.0.

`--protocol ordered` and `--costs model` go [a wait at a time](../crates/sim/ENGINE.md#the-two-protocols), and are slower:

| Trace | `ordered` | 0.2.0 | Model costs | 0.2.0 |
|---|---|---|---|---|
| `ocean`, 19 M events, whose plain run takes 62 ms | 0.60 s (0.51-0.60) | 0.72 s | 1.2 s (1.2-1.3) | 1.3 s |
| MITgcm | 41 ms (41-42) | 56 ms | 26 ms (26-28) | 59 ms |
| LAMMPS | 25 ms (25-29) | 35 ms | 20 ms (19-27) | 47 ms |
| HPCC | 17 ms (16-20) | 20 ms | 17 ms (16-23) | 23 ms |

## A billion events on 32 CPUs

| `ocean`, one server | Now | 0.2.0 |
|---|---|---|
| A run | 0.20 s (0.19-0.21), or 5,100 M events/s | 0.26 s |
| Its rate, against 32 one-core runs that share nothing | 68% (64-72) of 7,600 M events/s | 71% of 5,500 |
| A run with periodic noise instead | 0.19 s (0.19-0.19) | 0.41 s |
| Generating, uploading and building | 9.6 s (9.5-10.6) | 10.0 s |
| Peak memory in a run, with the default `--memory` | 702 MiB (612-708) | 1,181 MiB |
| Peak memory in the build, the same | 3,602 MiB (3,593-3,734) | 3,854 MiB |

[Running a cluster](../docs/operations.md#memory) says how little memory a server can work with.

## Questions

Each command starts a server of its own on those billion events, which hold one stall, and has not been asked
before. Its time includes the server's start.

| Command | Seconds | 0.2.0 | CPU seconds | 0.2.0 | CPU time, in runs |
|---|---|---|---|---|---|
| `run` | 0.36 (0.34-0.38) | 0.36 | 4.5 (4.4-4.7) | 5.9 | 1 |
| `stalls` | 0.33 (0.31-0.33) | 0.37 | 1.3 (1.3-1.3) | 2.6 | 0.29 |
| `why`, of the stall | 0.36 (0.35-0.40) | 0.35 | 1.2 (1.2-1.2) | 1.8 | 0.26 |
| `waits` | 0.60 (0.59-0.62) | 0.45 | 4.5 (4.5-4.9) | 0.67 | 1.0 |
| `waits`, of a what-if | 1.2 (1.2-1.2) | 0.46 | 11 (11-12) | 0.70 | 2.5 |
| `diagnose` | 1.3 (1.2-1.4) | 1.4 | 25 (22-26) | 12 | 5.5 |

`waits` follows each wait to where the delay began, which 0.2.0 did not. A what-if [keeps no totals](../crates/sim/ENGINE.md#what-a-run-keeps), so
its first `waits` simulates it again. Other shapes of job take longer, and [`diagnose`](../docs/diagnose.md#the-loss-table) costs more with each finding.

## Builds and disk

A build's cost is all the server's CPU time, from receiving the first chunk until the trace is ready. The server
has 32 CPUs unless a row says otherwise. Derived data is one copy of all but the trace's own chunks, at the moment
when the trace is ready; tiles keep every event's time.

| Trace | M events a CPU second | 0.2.0 | Derived bytes an event | 0.2.0 |
|---|---|---|---|---|
| `ocean`, 48 M events, on one core | 5.6 (5.5-5.7) | 5.1 | 2.50 | 2.47 |
| `ocean`, 200 M events | 5.8 (5.6-5.8) | 5.3 | 2.49 | 2.47 |
| `ocean`, a billion events | 6.5 (6.2-6.7) | 6.3 | 2.48 | 2.47 |
| `solver` | 3.5 (3.5-4.1) | 3.2 | 1.36 | 1.33 |
| `split` | 3.3 (3.2-3.4) | 1.5 | 1.46 | 1.90 |
| `coupled` | 1.6 (1.6-1.6) | 1.5 | 4.10 (2.59-4.67) | 2.59 |
| `hotspot` | 1.2 (1.2-1.2) | 1.2 | 2.51 | 2.49 |
| `irregular` | 0.68 (0.65-0.68) | 0.67 | 3.72 | 3.68 |
| MITgcm | 0.82 (0.80-0.86) | 0.44 | 1.60 | 4.06 |
| LAMMPS | 0.41 (0.37-0.43) | 0.17 | 2.76 | 9.31 |
| HPCC | 1.4 (1.3-1.4) | 1.2 | 0.82 | 0.84 |

A build [matches a repeating loop once](graph-build-speed.md), so short and irregular traces cost more an event.
Its last slices are deleted in the background, which probably explains the range of `coupled`'s bytes.

## Figures of earlier builds

These were not repeated with the rest. [The journal](timing-the-engine.md) has more of them.

| What | Build | Figure |
|---|---|---|
| LogGOPSim on 19 M events of `ocean`, one core of a busy machine | Before 0.3.0 | 440 times our CPU time; 65 times that of `ordered`, and 30 times that of model costs |
| The same on 48 M events | 0.2.0 | 607 and 883 times our CPU time, in two tries |
| The [first version](baseline.md) on 48 M events of `ocean` | Before 0.3.0 | 52 times as long a run with its default protocol, and 11 times with `ahead` |
| `ordered` and model costs on `irregular` | Before 0.3.0 | 1.8 s and 3.4 s |
| LAMMPS on 27 ranks, 20 M events, one core | 0.2.0 | 60 M events/s |
| FD4 on 1,024 ranks, 13 M events, one busy core | 0.2.0 | 16 M events/s |
| `split`, 157 M events, on one-thread servers | 0.2.0 | 0.96 s on one, 0.41 s on 8, and 0.84 s on 8 with 1 ms more a round trip |
| Ten times the input, for 6 commands on 13 shapes of job | 0.2.0 | At most 10.9 times the time, 18.7 times the CPU time and 10.7 times the memory |
| The slowest question on those shapes, up to about 10 M events | 0.2.0 | 4.8 s: `waits` on a million ranks |
| SimGrid 3.32 on 1,024 ranks, not timed beside this engine | | 0.060 M events/s |
| [Chunk codec](chunk-codec.md), one core | 0.1.0 | 41 M events/s in and 138 M out; 0.9 to 1.5 bytes an event for real traces, and 1.2 to 2.6 for generated ones |

Rates count the trace's events; LogGOPSim expands them to 1.36 times as many of its own. Exporting and
converting are not timed, and nor is our graph build. Only Ripplecast applies jitter and keeps results
for questions. SimGrid also models contention on links.

## Method

    cargo build --release -p ripplecast
    benches/round.py --binary BINARY --seed 41570 --tables /tmp --dir /dev/shm --trace OTF2_FOLDER

That is one round of one release, and takes about 90 s. The earlier builds' figures can be repeated with:

    benches/targets.py --against OTHER_BINARY --dir /dev/shm irregular network
    benches/growth.py --dir /dev/shm
    benches/peers.py --loggopsim PATH/LogGOPSim --steps 4
    benches/peers.py --smpirun /usr/bin/smpirun --ranks 1024 --steps 10

`benches/build.py` counts one build's page faults, bytes and peers on many servers. `benches/layouts.py` times one
build on other arrangements of servers, with a slow server and with questions during runs.

- **Hardware:** an AMD EPYC virtual machine (family 25, AVX2 and no AVX-512) with 32 virtual CPUs, which ran nothing
  else. Its host has other tenants. Data was in `/dev/shm`, so no figure includes a disk.
- **Rounds.** The two releases take turns. Each round has a new seed and builds its traces anew. Its figure for a
  run is the median of three, and each question is asked once.
- **Time** is that of the whole command `ripplecast run --fresh --json`, so it includes reading,
  checksums, noise, the digest, summaries and publication.
- **Answers are checked.** A scenario must give one digest in every repeat, on two partitions, and by `ordered` where that is
  timed. `why`, `stalls` and `diagnose` must name the planted stall's rank, and the ranks' waits must add up to the total.
  The releases agreed exactly on the recording's total waiting, and within 1% on the mean steps with jitter.
- **One server** is the embedded one, kept alive between commands. `taskset` confines it to one core.
- **Independent runs** are of 100 M events each, with a server and a copy of the data for each CPU, all at once.
- **Delay** is `RIPPLECAST_TEST_DELAY_US=500`, which holds back every frame between servers on loopback.
- **Memory** is the server's peak resident size.
