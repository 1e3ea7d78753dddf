# Watching a job

The aim: a fault of 5% of a step, or a hang, is named within 60 s, for hundreds of jobs, while a server fails.
Most jobs that mark their steps are now [watched through excerpts](watching-excerpts.md), and the snapshots below serve the others.

## Who follows a job

| Option | Why not |
|---|---|
| Each client takes snapshots and asks | Ten watchers would read all reports ten times, and the pages would need the same logic again |
| Servers follow every open trace | A centre that records every job would build all of them every few seconds for nobody |
| The Raft leader follows the watched ones | One server reads every job's reports |
| **The trace's steward, while somebody asks** | Chosen. Jobs spread as their chunks do, and the next holder takes over with no state to recover |

The follower has two loops. Reports need no build, so a cluster that lags by minutes still sees a hang at once.
The first plan read each rank's last chunk on the steward, which is the whole upload through one server. Now holders find the reports.
Looking back three chunks, as for a killed job, was wrong for a running one: a rank at a million events a second fills 600 between two reports, and would count as silent.

## When a job is stuck

A killed job's rule, 2 s and twice the longest stay before, would cry wolf at every first restart file. A running job needs 10 s, and 35 s at a
place that is new to the rank, which is the most that leaves a save and a look within the minute. That rule also excuses a new place by the longest
stay *anywhere*, so ten minutes of reading input would hide a later hang for twenty. For a running job only the same place is a precedent.

A job killed with its agents just falls silent. Its reports carry the time of day, so that shows at first sight, but so does a job whose clock is behind. The
follower therefore waits 9 s for a new report before it says so.

## Agents

They save at multiples of 5 s on the job's reference clock, so reports are of one moment and a host's can share a call. The first agent to bind
an abstract socket leads. It keeps no state: a member sends its cursor, and gets it back moved on.
Sending everything through the leader was rejected on paper: at about 2 ns a byte, 32 ranks at 200,000 events a second would take 5% of one rank's core and make it
a straggler. So an agent with 128 KiB or more sends that itself.

## A home

`record` could simply hold the embedded server. But a home on a shared file system can be served by one host at a time, so an eight-hour batch job would
lock its owner out, and leave a stale claim when killed. So `record` lists its spool in the home, and whoever wants running jobs uploads it. Only on a local
disk does `record` start such a process itself.

## Pacing

The generator's chunks hold 42 s of `ocean`, so holding them back would not do. Paced ranks end a chunk every 5 s with a real report, which makes a long
`--stall` a hang at any size. The events and a what-if's digest are those of the same job at once.

## Measured

On a development build, on a shared machine with two to five times as many runnable threads as cores.

- `ocean`, 1,024 ranks, two stalls of 20 s on one rank: the first was a pause after 13 s and stuck after 18 s. The second was a usual pause throughout.
- LAMMPS on 3 ranks with no marks, a minimisation and then dynamics: new answers were 1 to 8 s old. Around the change of phase, successive snapshots found 1,088, 11, 15 and 2,998 steps.
  Printing the whole table whenever a finding came or went flooded the terminal, so now only a fault that is new for five minutes does.
- `benches/watching.py --jobs 200 --ranks 1500 --threads 2`: four servers, one killed after 60 s, jobs of 8 to 255 ranks and under three minutes, each snapshot built from the start. In one run,
  the slow rank was named after 33 s (95%: 43, worst 45), and the hang after 14 s (18, 20). New answers were 17 s old (27, 32), which misses the aim of 20. No look named another rank.
  A first run slowed a random rank by 5% of a step, and gave 42 s (114, 116). But most of `ocean`'s ranks have up to 17 ms to spare, so those faults cost as little as 1.4%.
