# Simulating only what differs

**Problem.** Jitter on one node cost as much as jitter on all 2,048, though it changes under 1% of the events.

## Run an awake tile twice

The plan was to store each edge's slack and propagate differences through it. We store instead what each tile
received in the recording, and run an awake tile twice through the one kernel: as recorded, and as changed.
A value that differs wakes its receiver. Subtracting the two gives the change in the digest and in every
total, so there is no second recurrence, and speed-ups need no code of their own. Slack was not built.

A cut needs the last entry of the shards that sleep. The as-recorded run keeps the best few for each cut, with
their shards, and a run in which all of those wake goes dense.

An awake tile stays open until its window ends, and skips the sections that it sleeps through. Opening it anew after
each cut cost more than linear time in a window's cuts. On `solver`, with three a window, one node's jitter went from
24 ms to 15, which is within the machine's scatter.

A step of `ocean` with jitter on node 417 takes 0.7 ms of the server's CPU time, so the hour's 8,500 take about 6 s on
one core. Half of the engine's part is the kernel, and so a quarter is the recorded run. Storing what that run books, to
avoid it, would take several numbers for each rank and section.

## Where to switch

From `switch` in [paths/engine-designs](paths/engine-designs): 65,536 ranks in 128 shards, 2% jitter on some nodes, and a
difference that never gives up. CPU time is the best of three, in turn with the dense loop, and scatters by about a third.

| Trace | Shards selected | Tiles awake | Graph read | Time, of the dense loop's | With the limits |
|---|---|---|---|---|---|
| `ocean`, 48 steps | 1 | 3.1% | 1.1% | 0.04 | |
| | 4 | 7.8% | 2.8% | 0.13 | |
| | 12 | 13% | 4.8% | 0.34 | |
| | 20 | 20% | 6.9% | 0.59 | Not tried |
| | 36 | 30% | 11% | 1.01 | Not tried |
| `solver`, 2 steps | 1 | 0.8% | 0.6% | 0.01 | |
| | 16 | 13% | 9.3% | 0.14 | |
| | 24 | 19% | 14% | 0.27 | Not tried |
| | 40 | 31% | 23% | 0.68 | Not tried |
| `hotspot`, 24 steps, one slow rank | 1 | 1.6% | 1.1% | 0.02 | |
| The same, one node, whose ranks are scattered | 29 | 35% | 32% | 0.87 | Not tried |
| | 126 | 100% | 66% | 2.3 | Not tried |
| `coupled`, 24 steps | 1 | 96% | 57% | 3.2 | 1.00 |
| The same, a delay of 20 us | 1 | 0.2% | 0.1% | 0.01 | |
| `split`, 2 steps, a rank five times as slow | 1 | 48% | 44% | 1.3 | 1.08 |
| The same, a delay of 20 us | 1 | 13% | 12% | 0.25 | 1.08 |
| `ocean`, 4,096 ranks in 32 shards | 1 | 19% | 7.5% | 0.52 | |
| `solver`, the same | 1 | 3.3% | 3.0% | 0.10 | |

An awake tile costs up to 3.3 dense ones, so the two break even at 30% of the tiles. A run gives up at a quarter. A wave
on `ocean` is two or three times as wide as a small selection, so a run does not try if over an eighth is selected. The
limits were a sixth and a twelfth, from reasoning alone, and sent one node of `ocean` at 4,096 ranks to the dense loop.

**One limit was not enough.** A task that gives up loses all its work. On `split` the wave grows slowly, so a sixth of the
tiles so far had woken only late, and the run took 1.45 times the dense loop. Three designs:

| Design | Loses at most | Drawback |
|---|---|---|
| One limit of a quarter | 0.8 of a dense task | |
| One limit of a 24th | 0.14 | That is 5 shards, and some nodes of `ocean` wake 8 in every step |
| **A quarter, and a 24th for the work that no cut has proved narrow** | 0.14, and the narrow part | Gives up on `split`'s small delay, where going on would have taken 0.25 |

The second was reasoned from the table and not run. Handing over in mid-task would lose nothing, but totals are stored either
as a task's own or against the recording's, and so the server would have to divide a task that it has sent.

A wrong count hid for a while. The empty stretch after a window's last cut counted as spared, so runs
reported half of the events that they had simulated.

## Which node

The share of the graph's bytes that is read, for every third node and every 131st rank:

| Scenario | Least | Median | Most | At 2% or more |
|---|---|---|---|---|
| `ocean`, 2% jitter on a node | 0.51% | 1.16% | 2.24% | 5 of 683 |
| `ocean`, a rank 10% slower | 0.25% | 0.83% | 1.72% | None of 501 |
| `solver`, 2% jitter on a node | 0.57% | 0.59% | 0.73% | None of 683 |
| `solver`, a rank 10% slower | 0.56% | 0.58% | 1.80% | None of 501 |

The worst nodes have eight shards within a step's four exchanges. Length changes nothing, since each cut ends the wave: 3.1%
of the tiles wake for node 417 in 42 steps and in 250. Smaller shards would read less, and slow the dense loop. Slack stored
with each outlet would keep some receivers asleep; it was not built.

## One partition a stretch

Differences run in one partition, in the order of levels, and stretches between cuts go side by side. So
"nothing differs up to here" never has to cross the network. A wave that is worth several partitions is near
the point at which the dense loop wins anyway. Partitions that exchange such promises were not built.

## Without cuts

Such traces ran dense, because a difference kept no checkpoints for questions. Its state between windows is now a checkpoint: the
offset, and the shards that differ. The others are in the next window's recorded inputs. A difference or a dense task goes on
from it, so a long segment is a chain of tasks, and those before a wave grows wide are kept.

The chain runs on one thread. A wave that stays just under the limit costs a seventh of the dense loop's CPU time, but may take
longer than the dense loop on 32 cores. We have not measured one.

On 9 steps of `split`, a delay of 5 ms in step 7 simulates 26% of the events, and takes 1.7 s on one core where the dense loop takes 6.7.

## A cut that was none

Within a window, a collective of all ranks is a cut if no value from a lower level is used at a higher one. A non-blocking
collective that all ranks begin just before it has its join at the *same* level, and went unseen. A difference then took that
join as recorded, and gave negative waits. Reading the rule found it; a test now has such a trace.

## Fixed cuts

A segment must be the same under any layout, or noise would depend on it. Random noise therefore restarts
only at *fixed* cuts, which follow from the trace alone; docs/model.md has the rule. Tests now compare whole
timelines over several sizes of windows and shards.

## Noise that reaches everyone

Jitter on one node of `split` took 7.1 s on 300 machines, against 6.9 for jitter everywhere. A detour of 1 ms outlasts ten of its exchanges, and the next cut is
2,400 of them away, so nearly every tile differs and there is nothing to save. Trying cost 0.2 to 0.45 s on a busy machine, of runs of about 1 s.

| Design | Verdict |
|---|---|
| Follow the wave on the server that holds whole windows, so that it waits for no tile | Kept, as it serves waves that die out. It did not shorten the try, which is mostly the work that the budget allows |
| Give up on any wave that keeps growing | Not built. A single delay also grows for a while, and then dies out |
| **Do not try** for lasting noise on busy ranks, with detours of half a window and cuts 32 windows apart | Kept. Such a run now has the plan of one on all ranks |

The rule can be wrong for busy ranks with much slack. It then costs the gain of the difference, and never a result.
