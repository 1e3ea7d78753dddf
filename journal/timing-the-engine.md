# Timing the engine against the release

**Problem.** Gains are ratios to an earlier release, and one binary's speed differs between virtual machines of one kind.
Current figures and their method are in docs/performance.md.

| Option | What it showed | Verdict |
|---|---|---|
| Divide by a figure from another day | The release's `split` took 3.52, 5.37 and 3.81 s on three quiet machines | Rejected |
| Take turns on a busy machine | LogGOPSim was 883 and 607 times as slow in two tries, with two builds of ours | Only for inputs that the quiet machine lacked |
| Take turns on a quiet machine, and repeat on another | Gains of 4.4x and 5.7x for `irregular`, across its target | Chosen, with both published |

## How the gains over 0.1.0 grew

One core, with jitter everywhere. Each column is a machine and a seed of its own, with AVX2.

| | `aa43ed3` | `f9390e0` | `e756fd0`, with [narrow lanes](narrow-lanes.md) | `5b2fea8` |
|---|---|---|---|---|
| `ocean` | | 4.1x | 9.2x | 9.8x |
| `solver` | 6.1x | 5.1x | 14.1x | 14.3x |
| `split` | 3.1x | 2.7x | 8.0x | 6.9x |
| `coupled` | 3.3x | 2.8x | 6.7x | 8.3x |
| `hotspot` | 2.4x | 3.0x | 5.9x | 5.6x |
| `ocean`, `ordered` | | 0.5x | 3.4x | 3.4x |
| `ocean`, model costs | | 0.4x | 1.0x | 1.0x |
| 32 CPUs, M events/s | 1,434 and 1,456 | 1,917 | 3,347 | 2,801 |
| That, of independent runs | 68% and 63% | 88% | 68% | 52% |

`solver` had 49 M events at `f9390e0` and 122 M later, so part of its gain is a fixed cost spread more thinly.

## What that taught

- **A faster kernel lost a target that had been met.** With 1 ms more a round trip, `split` on 8 servers went from 0.65 to
  0.88 s at `f9390e0`, and from 0.41 to 0.84 s at `5b2fea8`. The time with the delay hardly moved.
- **`ocean` does not stand for real programs.** `ordered` gains 3.4x on it, and 0.9x on LAMMPS, MITgcm and FD4.
- **The release is no oracle for model costs.** FD4's recorded step is 815 ms. Without jitter, model costs give 652 ms in
  0.1.0 and 579 ms in 0.2.0, so the new figure is further from the recording. MITgcm's two differ by 0.4%. The cause was not
  bisected. The benchmark still fails on this difference, but after it has timed the rest.
- **Not timed again:** periodic noise on 8 servers of 4 threads, which cost 2.2 plain runs at `d1ded58`, against a target of 1.5.

## Against 0.2.0

`49cf4c2` took turns with 0.2.0 (`9e84fc9`) and the baseline (`212b209`) on one quiet machine, with seeds 71540 to 71542.
A throwaway driver gave each binary the commands of `benches/targets.py`, so that each build was timed three times.
The questions are from `targets.py cold` at `7e50d08`, on a second machine, with seeds 82560 to 82562.
The host held the virtual CPUs back for 56 s in all during our second round, and for 3 to 21 s in the other five.

| Slower than 0.2.0 in every round | 0.2.0, by round | Now |
|---|---|---|
| `diagnose`, a billion events, CPU s | 12.6, 11.8, 11.7 | 42.5, 35.9, 33.3 |
| `waits`, the same | 0.70, 0.79, 0.67 | 6.5, 5.6, 5.4 |
| `why`, the same | 1.8, 1.8, 1.8 | 2.4, 2.2, 2.2 |
| `solver`, one core, s | 0.258, 0.186, 0.322 | 0.272, 0.211, 0.367 |
| `ocean`, first run with model costs, s | 3.28, 3.65, 3.32 | 3.80, 3.75, 3.87 |
| Peak memory in a billion events' build, MiB | 3,683, 3,476, 3,687 | 3,925, 3,922, 3,769 |

None was bisected or profiled. `waits` now charges waiting to where the delay began, so it answers a harder question.

- **A wrong guess:** that `ocean`'s build had become slower. On one core it does 7.63, 7.81 and 8.09 M events a CPU second,
  against 7.96, 7.64 and 8.06.
- **Plain runs hardly moved.** The clear gains are `split` (1.8x a run, 2.0x a build), periodic noise on 32 CPUs (1.9x),
  and MITgcm and LAMMPS (about 1.9x a run, 1.7x a build).
- **Model costs came closer.** With jitter, their mean step is within about 1% of the anchored run's on all five traces.
  In 0.2.0 it was 6% short on MITgcm and 25% short on HPCC.
- **Targets set for 0.2.0 that are still missed:** 500 M events/s on one core (394), builds at 20 M events a CPU second
  (7.8 at best), and 2 bytes an event of derived data (2.49 for `ocean`).
- **Not timed again:** the rest of this page, and the manual's figures of earlier releases.

## Against 0.2.0, after lean runs and cheaper passes

`42ea672` took turns with `9e84fc9` on one quiet machine with AVX2, by `benches/round.py` with seeds 41570 to 41572. The host
held the virtual CPUs back for 1 to 7 s a round in all. Every check held.

| By round | 0.2.0 | `42ea672` |
|---|---|---|
| `ocean`, one core, M events/s | 426, 380, 397 | 424, 482, 421 |
| `solver` | 353, 333, 350 | 422, 403, 407 |
| `split` | 184, 174, 179 | 369, 329, 338 |
| `coupled` | 212, 215, 163 | 263, 241, 246 |
| `hotspot` | 153, 168, 162 | 213, 200, 217 |
| `irregular` | 88, 94, 92 | 104, 108, 106 |
| `ocean`, 32 CPUs | 3,988, 3,873, 3,605 | 5,097, 5,239, 4,849 |
| 32 independent runs | 5,001, 5,453, 5,571 | 7,035, 7,680, 7,608 |
| A billion events' build, M events a CPU second | 5.97, 6.26, 6.42 | 6.65, 6.23, 6.48 |
| `ocean`'s build on one core | 5.14, 5.14, 4.97 | 5.50, 5.68, 5.62 |
| `split`'s build | 1.57, 1.53, 1.51 | 3.41, 3.23, 3.34 |
| `coupled`'s build | 1.53, 1.55, 1.46 | 1.56, 1.56, 1.59 |
| Cold `run`, CPU s | 6.29, 5.75, 5.87 | 4.66, 4.54, 4.40 |
| Cold `stalls` | 2.43, 2.65, 2.62 | 1.29, 1.33, 1.33 |
| Cold `why` | 1.80, 1.73, 1.79 | 1.22, 1.17, 1.21 |
| **Slower:** cold `waits` | 0.63, 0.67, 0.68 | 4.88, 4.50, 4.53 |
| **Slower:** cold `waits` of a what-if | 0.71, 0.70, 0.69 | 11.7, 10.9, 11.3 |
| **Slower:** cold `diagnose` | 12.0, 11.9, 11.9 | 25.8, 21.7, 24.5 |
| **Slower:** jitter on one node, CPU ms | 15.0, 14.9, 13.7 | 17.7, 15.4, 15.6 |
| **Larger:** `coupled`'s derived bytes an event | 2.60, 2.57, 2.59 | 4.10, 2.59, 4.67 |

- **The busy machine's gains did not carry over.** There, with AVX-512, whole runs gained 1.3x on `ocean`, 2.3x on `solver` and 1.7x on
  `hotspot`, and the engine alone 2x on `irregular`. Here they gain 1.07x, 1.16x, 1.3x and 1.16x. With all 32 CPUs busy, `ocean` gains
  1.3x to 1.4x. So [touching fewer lines](lean-runs.md) may pay most when caches are shared; the two machines' causes were not separated.
- **Cheaper passes hardly show in a server.** Matching alone gained 1.1x to 1.4x, and whole builds of generated traces gain 1.0x to 1.1x.
  `split`'s 2.2x was mostly there at `49cf4c2`.
- **A wrong guess:** that huge pages slow a cold run. With `MIMALLOC_ALLOW_THP=0` it took 0.383, 0.389 and 0.379 s, against 0.340,
  0.360 and 0.377 s with them, and the same CPU time.
- **`coupled`'s bytes are counted as the trace becomes ready,** while the build's last slices are being deleted. That is the likely cause, and
  is not confirmed: half that trace on two cores, with a slightly earlier build, held 2.67 bytes from the first moment on.
- **The build on one core has 48 M events here,** and had 100 M above, where 0.2.0 did 8.0 M a second. The two do not compare.
- **Still missed:** 500 M events/s on one core, builds at 20 M events a CPU second (6.5 at best), 1.2 derived bytes an event, and 80% of independent runs.

## More figures of 0.2.0

From `5b2fea8`, with a repeat on another machine at `e756fd0` or `d440ac0`. The manual at `9e84fc9` has every table.

| What | Figure |
|---|---|
| Measured noise, and `tolerance`, on `ocean` | 1.5 plain runs each; 1.0 and 1.1 in the repeat |
| One rank 10% slower, `ocean` and `solver` | 11 and 13 ms of CPU, reading under 1% of a dense run's bytes |
| A wave from one rank that reaches everyone, `split` | 1.05 dense runs; 0.96 in the repeat |
| `ordered` and model costs on one core | LAMMPS on 27 ranks, 3.19 and 2.34 s; FD4 on a busy machine, 2.91 and 4.08 s |
| Builds, M events a CPU second | LAMMPS on 27 ranks, 0.96; FD4 on 7 busy CPUs, 0.59 |
| Derived data at the peak of a billion events' build | 2.84 bytes an event |
| 216 cold questions of six kinds, a billion events | p99 of 0.68 s; 1.38 s in the repeat |
| Of those, `waits --steps`, and heat maps of nodes and ranks | Medians of 0.50, 0.03 and 0.06 s |
| LogGOPSim against `ordered`, and against model costs | 58x and 72x; 28x and 38x |

That LAMMPS ran `benches/recorder/melt.lammps` with 15 cells and 10,000 steps, recorded by 0.1.0.

## Parts by themselves

These were measured for release 0.1.0, mostly on a machine of the same kind that other work kept busy, and
may be off by a factor of two. Each link has the method and the other runs.

| Part | Figure |
|---|---|
| [Chunk codec](chunk-codec.md) | 41 M events/s in and 138 M out on one core. Real traces take 1.21 (MITgcm), 1.48 (LAMMPS) and 0.94 (HPCC) bytes an event |
| Chunks of generated traces | 1.2 to 2.6 bytes an event at 65,536 ranks, and 2.0 for a long `ocean` |
| OTF2 import | About 15 M records/s on one core, for MITgcm on 12 ranks |
| [Generator](generator-schedule.md) | One of 300 parts of 40 billion events in 7 to 13 s on one core |
| [Event tables](trace-import.md) | 19.7 M rows in 28 s on one thread, and 4.1 s on 32 |
| [Upload](chunk-storage.md) | 392 to 423 MB/s into 8 servers, with three copies on one disk. 5 million chunks are sealed in 1.6 s |
| [Repair](chunk-storage.md) | A killed server's 370 MB have three copies again after 4.3 s |
| [Control](control-plane.md) | Idle, the leader of 1,000 servers uses 2.6% of a core. A run goes on 0.09 s after its leader is killed, and 2.3 s after it is paused |
