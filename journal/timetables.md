# Timetables: repeating noise with no chain

**Problem.** On the hour of `ocean` and 300 one-core machines, periodic jitter took 5.0 s on one node and 6.6 s on all, although its [pruned sweeps](pruned-sweeps.md) should
take 0.08 and 1.3 s. [The run's efforts](main-job-on-300-machines.md) showed the rest: 900 hand-overs in a chain, one leader for 300 servers, and a busiest server with two to three times the mean's work,
since slabs stay where they were unpacked. One node also cost 8 times the CPU time of a difference.

**Roofline.** Random jitter, which needs no chain, takes 0.22 s on one node and 0.6 s on all. The same machinery twice would give 0.45 and 1.2 s.
A run of 2.5 s leaves about 10 ns an event for finding the starts, if that is spread by speed and nothing is serial.

## Options

| Design | Serial part on the hour | Outcome |
|---|---|---|
| Fewer, longer slabs | 300 trips, and 1.3 s of searches | Not built: with the slowest server's pruning that is over 3.5 s |
| Send the skeletons to one server | 0.08 s on one node | Not built: on all ranks they are 8 GB |
| Guess each start, and correct | | Not built: a wrong start changes a step by about 0.1 ms, which adds up to the period within the hour |
| **Each interval's end as a function of its start** | 8,500 look-ups | Built, in two versions |

The earlier entry had dismissed the last, since it "would save only the search and the hand-overs". Those were the run. It also needs no state between its two phases, so both are ordinary
tasks, with teams, sharing by speed and backups, and the second may be a difference.

## Why it is exact

A leg's end never falls as its start gets later. So for each deadline there is a latest start, which either rises with the deadline or stands still, and the deadlines of a path are a few such pieces in whole nanoseconds.
Those of a section are the earliest over its paths. The search follows only real paths, so what it has found is never too early. Any path that it has not followed leaves a followed one by a way that is still waiting,
and is no longer than that way's potential. So an end at which a followed path reaches the highest potential is final. The section ends at the first time whose deadline its start meets.

A test holds timetables to the engine from random starts, and in a run the engine must reach every start that was looked up.

## Figures

Nanoseconds of CPU for each event, on one thread, for 12 steps of `ocean` on 65,536 ranks, timed as `run_speed` does but with buffers kept between repeats. The machine had three to eight threads for each core, and equal runs differed by up to a third.
Detours are 1 ms unless given. The engine itself takes 1.3 to 1.7.

| Periodic noise | Unpacking and pruning a sweep | Steps then swept in full | Timetables, with plain ceilings | **With dials** |
|---|---|---|---|---|
| 2% on node 417 | 1.9 to 2.3 | 0 of 10 | 0.15 | Not used |
| 2% on all | 4.6 to 4.8 | 0 of 10 | 5.2 to 6.4 | **3.5** |
| 1.3% | 5.5 to 5.8 | 4 of 10 | 10 to 12 | 6.3, before prefetching |
| 1% | | | 18 to 24 | **4.7 to 6.9** |
| 2%, shared by each node | | | 19 to 21 | 5.9, before prefetching |
| 2% in detours of 10 ms | | | 28, and 5% of starts left out | **4.7** |

**The default share had been a lucky one.** A leg meets its last detour only from a part of the period, which is the fraction of a gap that its length leaves over. A path reaches its ceiling in the product of
those parts: 0.4% of the period for a share of 2%, and far less for most others. With plain ceilings the search found out only near the start that a path's parts do not meet, and visited 18,000 to over 70,000 of a step's 327,000 legs.
A dial tells it at once, and it visits about 4,000. Dials cost about 1 ns an event, nearly all of it waiting for memory.

| Tried | Result |
|---|---|
| Dials of 16 sectors, at half the memory | 4.8 to 5.1 where 32 took 3.5 |
| Asking for the rows, marks and dials ahead | From 4.2 to 4.7 down to 3.5 |
| Visiting 12 legs at a time, and finding a slot's post by interpolation | From 16 to 18 down to 10 to 12 at 1.3%, with plain ceilings |
| Cutting deadlines at every settled end | On `solver` a leg then had 100 pieces for 4. A piece now keeps what lies between its open ends |
| One bound on the length of `solver`'s short legs, from the window's mean | A window with one long leg then failed. The bound is now the longest marked leg so far, and each leg has its own margin |
| An equal budget for each section | `solver`'s one section of three legs in each step failed. An interval's sections now share one |
| Sending all that is unsettled back to the relay | Coscheduled noise on `solver` never settles the 0.05% of starts at which a detour hides the allreduce's cost. Those are now left out |

`solver` takes 0.2 on one node, and 10 to 13 on all, where unpacking and pruning took 12 and left 2 s of serial search. FD4, a real trace of 1,024 ranks, takes 23 to 30 where its engine takes 19, and lacks no start.

## On 300 machines

The hour of `ocean`, with link-time optimisation: the run takes **0.4 s** on node 417 and **1.4 to 2.0 s** on all ranks, where random jitter took 0.3 and 0.6. On eight local servers and 334 million events, one node took 0.22 CPU seconds
where the same build's random jitter took 0.11, and the build before 4.2.

**On 32 cores it gained nothing.** A billion events on eight servers took 0.67 to 0.73 s with noise on all ranks, as the relay had, against a target of 0.4. That is 16 CPU seconds, three times what one thread takes. The likely causes, not separated, are the
45 MB that each core touches for a window, and fresh pages, which were 15% of a profile. The run itself now has one partition a core, so that both phases keep the same buffers. That has not been timed on quiet cores.

Without link-time optimisation, dials first made a run six times dearer, most likely since the standard library's `from_fn` was then compiled apart, without the caller's vector instructions. They now use a loop of their own.

A search's budget was first two units of effort an event, for any cluster. With 300 cores waiting, an interval that is left out costs far more than that, and `solver` at 1% lost one in 47. It now grows with the cores, up to six.

## What it does not cover

- **`solver` with rare or long detours on all ranks.** At 0.5% it lacks 60% of the starts, and is relayed. With detours of 10 ms each step's section of three legs fails, which the leader must have simulated.
- **`hotspot`.** Its hot ranks have 40 legs of 0.5 ms, a third of a sector. On one node dials bring the ceiling from 107 ms down to 74 for a step of 67, but all of the 130,000 hot legs lie within that.
- **Measured noise with many detours.** Pieces grow with their number. On one node 20 a period take 0.8 ns an event, 250 take 10, and 1,000 fail. A skeleton does not depend on that number, so the pruned sweep stays for these.
