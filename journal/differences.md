# Simulating only what differs

**Problem.** Jitter on one node cost as much as jitter on all 2,048, though it changes under 1% of the events.

## Run an awake tile twice

The plan was to store each edge's slack and propagate differences through it. We store instead what each tile
received in the recording, and run an awake tile twice through the one kernel: as recorded, and as changed.
A value that differs wakes its receiver. Subtracting the two gives the change in the digest and in every
total, so there is no second recurrence, and speed-ups need no code of their own. Slack was not built.

A cut needs the last entry of the shards that sleep. The as-recorded run keeps the best few for each cut, with
their shards, and a run in which all of those wake goes dense.

## Where to switch

`ocean`, 65,536 ranks, 20 steps, 2% jitter on some nodes. One run each on a machine with a load of over 150, so
the bytes are exact and the times are rough. A dense run reads 71 MB of programs, and worked for 0.8 to 2.3 s.

| Nodes | MB read, of 248 | Seconds of work |
|---|---|---|
| 1 (three choices) | 3.4 to 5.0 | 0.02 to 0.17 |
| 16 | 12.1 | 0.22 |
| 64 | 18.4 | 0.14 |
| 160 | Dense from the start | 1.2 |

An awake tile costs two runs and 3.5 times the bytes, so the two break even at about a quarter of the tiles.
A run gives up at a sixth, and does not try if its scenario selects over a twelfth. We reasoned those two
limits from the costs; we did not sweep them.

A wrong count hid for a while. The empty stretch after a window's last cut counted as spared, so runs
reported half of the events that they had simulated, and gave up only at a third.

## One partition a stretch

Differences run in one partition, in the order of levels, and stretches between cuts go side by side. So
"nothing differs up to here" never has to cross the network. A wave that is worth several partitions is near
the point at which the dense loop wins anyway. Partitions that exchange such promises were not built, and
a trace with no cuts always runs dense.

## Fixed cuts

A segment must be the same under any layout, or noise would depend on it. Random noise therefore restarts
only at *fixed* cuts, which follow from the trace alone; docs/model.md has the rule. Tests now compare whole
timelines over several sizes of windows and shards.
