# Watching by tallies and sums

With 200 jobs on 300 one-core machines, [excerpts](watching-excerpts.md) named slow ranks after 17 s at the median, and 188 at worst. The median machine was 61% busy.
Every save was built and replayed with the job's first steps, though nearly all looks found what the last had. One core took most of a minute over a save of 65,536 ranks.

## Options

| Option | Outcome |
|---|---|
| Spread one look's build over its examiners | Not built. Slices and tiles are about 6 bytes an event, or 200 ns at the cost of a byte on those machines, which is what the build takes. One core would still receive all tiles and replay them |
| Build only the suspects and the ranks near them | Not built. It is exact only where few exchanges lie between two collectives. `split` has 2,400 |
| A second rule for slow ranks, on the holders' sums | Not built. `diagnose`'s rules for peers, rhythms and uneven load would be written twice |
| **Tally every save, and look only at a change** | Chosen, for the load |
| **Diagnose a job made of the sums** | Chosen, for the wait. It needs no new rule for what stands out, but its replay has no messages, so its gains are estimates |

## Costs

`--example look -- ocean 16384 60 47 45`, once, in CPU time on a machine with a load of 100 on 32 cores:

| Work | Seconds | Where |
|---|---|---|
| A tally of one save, 13 million events | 0.8 | Holders |
| The sums of the excerpt, and their diagnosis | 3.3 | Holders, and one core |
| The cut, 25 million events | 2.9 | Holders |
| Its build and diagnosis | 9.1 | One core |

So a save in which nothing changed costs a fifteenth of what it did. That needs a steady job. One whose ranks' compute moves by 2% of a step from save to save is looked at as often as before, and pays for the tallies too.

## Agreement

`--example agreement -- 930000 400`, on fresh programs of the judge, against `diagnose --steps` on a snapshot:

| Looks | Excerpt | Sums |
|---|---|---|
| No fault in either | 371 | 330 |
| The same faults | 242 | 123 |
| The same ranks, with another kind or region | 3 | 0 |
| Fewer ranks | 1 | 90 |
| A rank that the snapshot did not name | 0 | 1, a planted stall |
| No sums, since ranks compute between polls | | 73 |

So the sums name six faults in ten early, and the rest wait for the look. They are cautious on purpose: a fault counts only if the real steps took longer.
Another 231 looks were unsuited, 175 of them for ranks with other steps or none.

## What went wrong

- **Sums and the look at the same steps first chose the same idle examiner,** since both ask at the same moment. On one core the sums would have waited for the look. They now search the examiners from the other end.
- **Walking did not help the judge's programs.** In all 41 looks whose messages crossed steps, other channels were open at the two seams.

## What stands in the way

- **Temporary snapshots remain,** for coupled models, ranks without steps such as output servers, and for building ahead. An excerpt would need a selection of steps for each model.
- **A walk grows with the job's age.** After a holder's failure, the next reads those ranks from their start.
- **The look at 65,536 ranks still takes one core,** and 2 GB. Only its first finding comes early.

## On separate machines

**The question.** One loaded machine cannot give a job of 65,536 ranks its 200 holders and an idle core. How soon is its slow rank named on one-core machines, does its look fit their memory, and how many client cores does the load need?

60 one-core servers with TLS and `--memory 3GiB` had a fifth of the centre's load, from five clients of four cores. Each run was made once, on the same machines. The earlier design was not run on them.

| `benches/watching.py` | Slow rank named after | Hang named after | False alarms |
|---|---|---|---|
| `--jobs 4 --ranks 140000 --seed 51`: 17,184 to 65,536 ranks | 13.5 to 15.6 s | 12.3 to 15.5 s | None |
| `--jobs 40 --ranks 144000 --seed 52`. As ranks turned slow, the leader and another were killed and one was paused. A fourth was killed a minute later | Median 14.4 s, 95% 27.7, worst 31.6 | 13.9 s, 16.6, 16.6 | None |

- At 65,536 ranks the sums took 9 to 13 s, and the look 28 to 43. Both fitted the memory. The findings were up to 51 s old meanwhile, and said so.
- In the first run the median server took 34% of its core, with uploads and building ahead. In the second, all looks together lasted 1,240 s, or a tenth of the cores' time.
- The second run's tail came with the faults: for about 20 s, gathering an excerpt took 4 to 13 s in place of 1. Probably holders waited for the paused one's list of chunks. No upload failed, and all 40 jobs were sealed within 5.6 s.
- The clients were 39 to 60% busy at 7,000 ranks a core, and at most 2 s late.
- A hang's wait was not shortened. It is the 10 s for which all ranks must stand, up to 5 s until their next save, and about 1 s.
