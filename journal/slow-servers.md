# Slow servers, and the tiles that only they have

**Problem.** On 300 one-core machines, right after its build, a what-if on the hour of `coupled` took 4.4 to 7.7 s, though nine tenths of the servers were done by 2.0.
And the first run after a build had fetched 13 GB of tiles.

**Cause.** A slow server's slab was backed up after 1.7 s by a server that lacked its tiles. No copy had been made yet, so the backup fetched them from the straggler, whose threads for sending go before its task.
The straggler then ended at 7 s. All six runs had such a tail.
A task was meant to wait for as long as a move costs. But that was reckoned at 20 ns an event where it took 37, for at most 1 s, and by slots. A server has up to eight of those for its one slab.

| Change | Before | After | Measured on |
|---|---|---|---|
| A move costs 40 ns for each event of a core's share, up to 6 s | 141, 115 and 115 MB of tiles a run | 0.4, 40 and 0.2 | `coupled`, 65,536 ranks and 200 steps, with one server at a quarter of its speed |
| That, and a second holder gets tasks only once it has confirmed its copies | 684, 236 and 154 MB | 43, 0 and 43 | `hotspot`, 65,536 ranks and 100 steps, in the second to fourth run after the build |
| Tasks that each need one server are teamed by the holders of whole rows | One team of 295, without cuts | 13 teams | Not timed |

Both traces were on four local one-thread servers, so each had its share of the hour. The machine had three or four threads for each core. Digests were the same, and one of `coupled` was checked against `--protocol ordered`.

**What it cost.** On loopback a move is nearly free, so those runs of `coupled` took 5.0, 6.9 and 6.6 s with the longer wait, for 3.0, 2.5 and 2.5.
So the wait is that long only until the copies are confirmed, and at most 1 s from then on. With copies they then took 3.4, 2.0 and 2.1 s.
Before the copies they took 3.8 to 4.3, so a slow server on a fast network still costs more than it did. The machine's load differed between these sets.

**Prediction.** The slowest servers that no backup had starved took 3.2 to 4.2 s for their slabs, so `coupled` should take 3.5 to 4.5 s on those machines. The aim is 2.

## What is left is the slowest machine

Seconds until a server's first task had ended, in four runs of `coupled` on the 300. The last hundredth includes those that backups starved.

| | 10% | Half | 90% | 97% | 99% |
|---|---|---|---|---|---|
| Jitter everywhere | 0.74 | 0.93 | 1.36 | 1.79 | 3.47 |
| Slower compute | 0.59 | 0.78 | 1.18 | 1.57 | 3.12 |
| Jitter on one node | 0.51 | 0.67 | 1.04 | 1.45 | 2.37 |
| Periodic jitter on one node, which unpacks | 2.09 | 2.75 | 3.75 | 4.51 | 6.63 |

A few machines were four times as slow as the median, with a third of their core stolen. They were mostly the same from run to run. Where cuts are few, nobody else has their windows whole.

| Option | Outcome |
|---|---|
| A second holder of each whole row, in place of a wide crew's cells | Not built, and the next step. A backup would end at three times the median. It helps only once the copies are made, and groups that split the ranks would fetch each window from one server |
| Rows in proportion to each server's speed | Not built. Weights from one run would have brought the next one's 97% from 1.57 s to 1.14. But a build must choose before any run, and its slowest servers take only a sixth more CPU time |
| The engine's pass overlaps the sweeps | Not built. The slowest server must still unpack, sweep and simulate, so it would save only the few sweeps after its own |
| `split` by the engine in turn, with no unpacking | Not built. Six slabs lie between two cuts, and by calculation it is no faster |
| A sweep makes a batch's first draws side by side, and draws again in a second loop | Built and dropped. By its profile a sweep under random jitter everywhere took a sixth less. The engine shares that code, and seemed a tenth slower |
| Sweep only the ranks near a noisy node | Not built. A shard is two rows of the grid, so a fifth of them would run. With 300 hand-overs that is over 8 s, by calculation |
| Four guesses for each slab under repeating noise | Not built. The chain keeps one trial a slab, and `hotspot` would still sweep each ten times |

So `split` and periodic jitter gain only the tail. A hand-over of `coupled` under periodic jitter took 0.2 to 0.3 s on those machines, and its chain lasted until 13.6 s.

**A wrong guess:** that summaries and late copies slowed the last servers. Their shares ended as the run began, and the copies were a few calls a second.
