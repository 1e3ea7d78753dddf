# What the full hour showed

[scale.md](../docs/scale.md) has the current figures and the method. These came before them, on the
same kind of machine.

## Two faults that only the full size had

At `9d2ab8d`, eight machines with the same 135 million events each gave no warning of the first, and
little of the second.

| Seconds, three tries | 8 machines, 227 steps | 300 machines, 8,500 steps | The same, mended |
|---|---|---|---|
| Jitter on node 417 | 0.23, 0.25, 0.20 | 9.1, 7.1, 6.8 | 0.88, 0.91, 0.98 |
| Jitter everywhere | 2.5, 2.7, 2.4 | 26.6, 25.0, 25.5 | 3.5, 4.2, 3.4 |
| Halos 20% slower | 2.3, 2.1, 2.2 | 4.6, 3.7, 3.8 | 3.7, 3.4, 3.4 |
| `waits` for the whole run | 1.6 | Over 40, 29, 20 | About 3 |

The eight machines ran a build with the `quick` profile, from a few minutes earlier.

**Fixed cuts went missing.** Noise restarts only at fixed cuts. A meeting became one if its exact count
of calls lay within 4 million of a count estimated from sampled marks, and over an hour of 65,536 ranks
the estimate strays further than that for hundreds of steps. One segment then held about 640 steps, going by the bytes
that one server read. The planner saw few segments and made groups of 25 servers, which waited for 21 s
of the 25. What gave it away: `--slow-compute node=417,by=2%` read the same bytes as jitter on that node,
needs no fixed cuts, and took 0.74 s.

**One server added up all totals.** It fetched 1.1 GB of them for `waits`. Several servers now share that.

So equal times at an equal share of the events, on few machines, do not predict the full size.

## Release 0.1.0

On the full hour and 300 machines, at `01bac7c`:

| | Seconds |
|---|---|
| Generating and uploading | About 60 |
| Sealed to first answer | About 145, of which over 30 went to the last 2% of windows |
| Jitter on node 417 | 11.6, 11.7, 11.6 |
| Halos 20% slower | 9.3, 10.2, 10.2 |
| `why`; `waits` for 200 steps; for the whole run | 1.9; 3.6; 22.7 |

At `2b71c65`, on 32 machines with about 4 billion events, and not repeated since:

| | Result |
|---|---|
| `solver`; `split`, with jitter everywhere | 38 s; 54 and 81 s. Both waited for the network, with at most 7 segments to overlap |
| A machine destroyed in mid-run | 20.0 s instead of 9.6 s, and three copies again within 17 s |
| Three machines impaired: 20 ms and 50 Mbit/s; 2% loss; a disk of 10 MiB/s | 49 and 60 s instead of 9.6 s, mostly reading tiles. Servers were not yet routed around |
| `why` with 20 clients and a run going | Median 0.39 s, p99 3.8 s; 100 of 100 right |
| 20 users submit at once | 2 ran and 18 queued; a small run took 0.54 s |

As processes on one machine with 32 shared CPUs, 191 million events gave the same digest on 300 and on
1,000 servers (`benches/main_job.py --servers 1000 --steps 40 --dir /dev/shm`):

| Processes | Generating to first answer | Runs | Peak of a server |
|---|---|---|---|
| 300 | 10.9 s | 0.85, 0.65, 0.61 s | 682 MiB |
| 1,000 | 12.4 s | 1.67, 0.81, 0.68 s | 846 MiB |
