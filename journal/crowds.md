# Many runs at once, on machines of unlike speed

## The problem

With 20 users on 300 machines, 154 what-ifs took 55 s, though their work was about 20 s. The same load on 32 machines,
each with a three-hundredth of the hour, showed why. Under one-node what-ifs alone, which cost a server 20 ms each, the cluster
answered 11 a second while the median machine was 72% idle. Two machines were full: their host stole a fifth of their time,
and they did the same work at about a third of the others' speed. A third machine spent 0.7 to 0.9 s of each run reading tiles.

A small run gave each server its whole home as one task. A straggler's backup went to one server that had the copy of its *first*
window. That one fetched the other two thirds, a window at a time, from the straggler. So a backup added to the slow machine's load.

Large runs had another fault. A server turned to its copies only when its own home was done. By then nobody could take
any of its own work, so the three neighbours of a slow machine shared all of its excess between them.

## Options, in a model

`crates/schedule/examples/crowd.rs` runs the real scheduler on 288 modelled servers, whose speeds are 0.7 to 1.3, and 0.25 to 0.45
for one in twenty. A large run is 0.39 s of work a server, and a small one 18 ms. The model leaves out the leaders' own CPU time. Each
row adds to the one before, unless it says otherwise. In the mixed load, 20 users ask for a large run one time in four.

| | One large run, ms | Small runs a second, 20 users | Mixed: large a second | Mixed: small runs' p99, ms |
|---|---|---|---|---|
| Before | 844 | 14.5 | 1.07 | 6,389 |
| Instead, four slots for large runs | 844 | 14.5 | 1.13 | 9,319 |
| Backups in parts, by the copies' holders; longer waits in company before tiles are sent | 824 | 28.5 | 1.10 | 959 |
| Help a home that has a fifth more events left than one's own | 799 | 28.5 | 1.12 | 959 |
| Smaller tasks throughout, a small first one, a margin of a twentieth, four slots | 719 | | 1.43 | 959 |
| Instead: a small first task, and compare homes by the time that they have left | **614** | 28.5 | **1.46** | 959 |
| The same with four slots | no gain | | no gain | |

Events left say little, since a slow server has as many as any other until the run is well on. Its pace shows after one small task.

Wrong guesses: that two slots for large runs were too few, and that speeds had to be remembered between runs. Neither was needed. Tied
requests, which queue each task at both holders, were not built, since they would triple a small run's messages.

The first estimate of time left counted only finished tasks. A server whose first task was long then looked slow, was helped for nothing, and
its helper fell so far behind that tiles crossed the network. Counting the oldest task as done mended that.

## On 32 machines

One core each, TLS, and 4.3 billion events of `ocean`. The two builds differ in this change alone and took turns on one
cluster. In the second round, a busy loop shared the cores of two machines. Seconds; every run gave the same digest.

| | Before | After | Before, two hogs | After, two hogs |
|---|---|---|---|---|
| Slower halos alone: median and worst of 7 | 0.49, 0.79 | 0.45, 0.51 | 0.65, 0.86 | 0.47, 0.53 |
| One-node what-ifs a second, 20 users | 7.5 | 20 | 11.5 | 19 |
| Mixed: what-ifs an hour | 13,400 | 26,800 | 13,300 | 27,200 |
| Mixed: one node, median and worst | 2.0, 8.8 | 0.25, 3.0 | 3.5, 8.0 | 0.24, 2.1 |
