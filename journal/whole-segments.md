# A server owns whole segments

## The problem

With [crews](crews.md) of four, slower halos took 2.5 to 3.0 s on eight one-core machines that each had a
three-hundredth of the hour: 135 million events, or 0.4 s of the kernel. A server worked 1.4 s, read tiles
for 0.3 s and waited 1.2 s for its crew. Each task began by decoding every wiring and faulting in a window's
memory, and ended by writing totals for 65,536 ranks to three disks.

## What was built

- Where there are four cuts for each server, one server holds whole windows. Its share is three rows, with
  their copies on three others.
- Tasks are at least 9 million events, two windows here, and shrink as a server's own work does. A second one waits
  at the server, so that the core never waits for the leader.
- An idle server takes the end of a row that it has the copy of. Fetching from afar waits for a backlog, since
  sending a window costs its holder about as much as simulating it.
- No task writes anything durable, but for a baseline or the checkpoint within a long segment. Tallies go
  to the leader, which first saves after 0.75 s. Totals are cached or simulated again.
- A task carries the scenario, so it does not wait for the catalogue to reach its server.
- Over 24 servers, heads of teams run the same scheduler on their own segments.

All of it together, on virtual machines with one AMD EPYC core, TLS and default settings. Their speeds differ by up
to a factor of two, and their traffic uses the same core. Whole commands, in seconds:

| `ocean`, 65,536 ranks | Before, 8 machines | After, 8 | After, 16 |
|---|---|---|---|
| Slower halos | 2.96, 2.66, 2.52 | 0.63, 0.69, 0.62 | 0.60, 0.53, 0.73 |
| Jitter everywhere | 2.56, 2.59, 2.26 | 0.72, 0.70, 0.73 | 0.64, 0.63, 0.62 |
| Jitter on node 417 | 0.34, 0.28, 0.26 | 0.09, 0.09, 0.09 | 0.14, 0.11, 0.09 |
| Slower halos with `--protocol ordered` | | | 17.4, with 3,370 nulls for 3.4 million messages |

The digests stayed the same. Ten runs on 16 machines added 2.2 MB to all their disks together, Raft's log included.

## Each change by itself

On the 16 machines, with one thing turned off at a time, in turn. Medians of nine runs, in milliseconds. The runs of
one row scatter by about 150.

| | The run | A server's work | Its reading |
|---|---|---|---|
| As built | 738 | 507 | 5 |
| No buffers or decoded wiring from the last task | 883 | 569 | 11 |
| No programs in memory; the files are in the page cache | 783 | 505 | 52 |

Placement, the second holders and the missing totals went in together, and were not timed apart. With crews
of one and nothing else, an earlier trial had gone from 2.7 to only 2.3 s.

## What lost

**Reading ahead.** These machines drop their page cache within a minute or two, and the first run after a pause took 1.0
to 1.4 s, with 0.3 s of reading. A [thread that read a server's programs ahead](paths/run-read-ahead.patch) took the
reading out of sight and made the run slower. With the files dropped before each run:

| | The run, ms | Work | Reading |
|---|---|---|---|
| Without | 913, 765, 761, 823, 651 | 494 | 119 |
| With | 877, 1238, 923, 917, 941 | 606 | 29 |

So the core was not idle while it read. Our guess is that the time goes to faulting in fresh pages, and that a thief's
share is then read twice. Programs now stay for five minutes instead of 30 s.

**Teams that do not match the placement.** Four teams of four, on tiles laid out for one team, took 0.8 to 1.2 s. A slow
server then has few teammates with its copies, and some have to fetch. So placement and runs share one size of team.

**A pool of threads** was not built. Starting one is not in the profile, and a thread that has lowered its
priority cannot raise it again.

## Faults

Slower halos again and again on the 16, with the same digest each time. The worst run while the fault lasted, in seconds:

| | One team: 0.65 without a fault | Four teams: 0.95 |
|---|---|---|
| A server paused | 1.69 | 2.04 |
| A team's head paused | | 2.24 |
| 200 ms added to what a server sends | 1.01 | 1.07 |
| A server cut off from the others | 1.01 | |

## What it costs

- The first `waits` or heat map of a what-if simulates it again: 1.8 s for the heat map on eight machines, and 0.5 s after.
- `--partitions N` and `--protocol ordered` read most of their tiles from other servers. Eight partitions took 13.8 s
  on the 16, most of it reading.
- A what-if has no totals left once a later release changes the model.

On one machine nothing changed: 196 to 230 ms against 196 to 217 for 229 million events, on six quiet cores. With
`--memory 1GiB` the 16 servers peaked at 304 MiB in runs, which took 0.7 to 1.5 s.

The gain of teams was not measured, since it needs hundreds of machines. Eighty servers on the 16 machines, in four
teams, gave the digests of two partitions. A team's totals still reach one server with the heat of
every step and node.
