# What-ifs of real traces take more CPU time than in 0.6.0

One server with four threads, on a machine with about four threads for each core. The figures are the server's CPU time for one `run --fresh`.
This release was built without LTO. Each FD4 row is one try, and each other row the mean of two.

| Trace | Scenario | 0.6.0, s | Now, s | Events simulated, in millions |
|---|---|---|---|---|
| FD4, 1,024 ranks | `--slow-comm by=20%` | 1.5 | 3.3 | 26 and 39 |
| | `--slow-compute rank=1,by=5%` | 1.7 | 3.6 | 26 and 39 |
| | `--jitter rank=1,share=2%` | 0.32 | 2.7 | 4.3 and 39 |
| | The same with `--noise-clock exact` | 0.37 | 0.67 | 4.3 and 6.5 |
| HPCC, 4 ranks | `--jitter share=2% --seeds 32` | 0.11 | 0.25 | |
| MITgcm, 12 ranks | The same | 0.12 | 0.16 | |
| LAMMPS, 4 ranks | The same | 0.57 | 0.79 | |

The build from before the chain of trials took as long, so that is not the cause.

- FD4's range now has two ends, which makes three passes for two. Each pass also reads 279 MB of tiles for 143 MB.
- Under [noise that is drawn from waits](finding-starts.md), jitter on one rank of FD4 simulates every event, where noise on the clock simulates a sixth. Why was not looked into.
- The same noise costs the small traces 1.4 to 2.3 times as much.

Nothing has been tried yet.
