# What the fixes since 0.5.0 cost

Most were not timed one by one, so this is their sum. [The main job](../docs/performance.md) and [the recorder](../docs/recorder.md#overhead) have their figures in the manual.

    benches/costs.py --binary BINARY --seed 2011

0.5.0 and commit `13cdc3d2` took turns, three times each, on 32 virtual CPUs of a shared AMD EPYC. Times are seconds for whole commands, in the order of the tries.
The large trace has a billion events on 65,536 ranks and 8 servers. The small one has 256 ranks and 50 steps, in a home. Every `why` of the recording named the planted stall.

| Command | Large, 0.5.0 | Large, now | Small, 0.5.0 | Small, now |
|---|---|---|---|---|
| `generate`, to the first answer | 20.8, 10.8, 9.9 | 11.5, 9.7, 10.1 | 0.29, 0.30, 0.28 | 0.26, 0.31, 0.29 |
| A second trace | 19.7, 15.2, 15.3 | 15.5, 18.1, 13.9 | 0.27, 0.30, 0.26 | 0.27, 0.31, 0.26 |
| `run` with slower halos | 0.32, 0.24, 0.24 | 0.28, 0.28, 0.27 | 0.06, 0.06, 0.06 | 0.06, 0.07, 0.06 |
| `run` with random jitter | 0.39, 0.31, 0.29 | **1.55, 1.47, 1.09** | 0.06, 0.07, 0.05 | 0.07, 0.07, 0.06 |
| The recording's first `why`, after those | 0.48, 0.36, 0.36 | 0.06, 0.05, 0.05 | 0.09, 0.09, 0.11 | 0.09, 0.08, 0.08 |
| `diagnose` | 0.82, 0.72, 0.64 | 0.74, 0.72, 0.66 | 0.07, 0.08, 0.07 | 0.08, 0.07, 0.07 |
| `waits` | 2.08, 1.35, 1.22 | **1.78, 1.78, 1.70** | 0.13, 0.13, 0.13 | 0.11, 0.11, 0.11 |
| `diff` | 1.89, 1.63, 1.72 | 1.94, 1.98, 1.53 | 0.08, 0.09, 0.09 | 0.10, 0.09, 0.09 |
| `nodes` | 0.83, 0.70, 0.76 | 0.75, 0.70, 0.89 | 0.08, 0.09, 0.09 | 0.09, 0.08, 0.08 |
| `export` of two steps | 19.8, 17.0, 19.1 | 18.3, 20.5, 15.9 | 0.11, 0.11, 0.10 | 0.09, 0.09, 0.09 |
| `import` of that table | 3.43, 2.85, 2.26 | 2.30, 2.44, 2.19 | 0.20, 0.20, 0.19 | 0.21, 0.21, 0.21 |
| A first `backup` | 5.24, 4.56, 3.38 | 3.54, 3.59, 3.24 | 0.09, 0.10, 0.10 | 0.09, 0.12, 0.11 |
| A second, with `--keep 1` after a `delete` | 0.30, 0.33, 0.32 | **0.39, 0.39, 0.36** | 0.06, 0.05, 0.05 | 0.06, 0.06, 0.06 |
| A restore into a home | 3.25, 2.59, 2.57 | 2.77, 2.92, 2.69 | 0.10, 0.10, 0.11 | 0.10, 0.13, 0.12 |

`steps`, `stalls` and `delete` took under 0.05 s in both. The host was busiest during the first try of 0.5.0.
The first `why` is probably quicker only because the recording's loss table was finished during the slower jitter before it.

## Many jobs and users on one machine

Each is one try of 0.5.0, on 32 virtual CPUs.

- `benches/watching.py --jobs 100 --ranks 60000 --servers 4 --kill --minutes 2` makes 10 million events a second, and kills a server. For 95% of jobs, `watch` named a slow rank within 21 s and a hang within 17,
  and `why` answered 2.5 s after the end. 95% of answers were under 20 s old, and the oldest 31.
- `benches/crowd.py questions imports`: beside 200 first questions or 64 imports, the slowest quick question took 0.30 s, run 0.67 and import 0.94.
- `benches/service.py`: with 76 traces of 65,536 ranks, 38,300 small ones and 191,500 what-ifs on five servers, status took 4 ms, a small what-if 6 ms, a restart 2.9 s and a first backup 51 s.
