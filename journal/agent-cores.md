# Where the recorder's agents run, and whose time that is

`record` slowed OpenFOAM by 20 to 42% with cores to spare, and `diagnose` blamed the ranks for it. An
agent had its launcher's cores, but its rank woke it through a socket every 2 ms, and it then took its
time from some rank at an arbitrary moment. The trace showed that as slow compute. Unless a table says
otherwise, timings are from a 32-core virtual machine at a load of 40 to 60, with the job on cores kept
free of other work.

## With a core to spare

| Option | Why not, or why |
|---|---|
| The launcher's cores less those that ranks are bound to | Says nothing if ranks are unbound, or run threads. Not built. |
| `SCHED_IDLE` or a high nice value | On a full node the agent starves until the ring is full, and each rank then stops at its own moment. Not built. |
| **Measure idleness in `/proc/stat`, and tie the agent to those cores** | Needs no knowledge of the launcher. It takes 50 ms to know, since the counts are in 10 ms. |

A core is taken at 50% idle and kept down to 15%, since the agents themselves use it up.

## On a full node

| Option | Why not, or why |
|---|---|
| The agent notes when it ran, and cuts that out of the rank's events | It cannot be cut out of a call without moving the call's messages, and the agent may have displaced another rank. Not built. |
| The rank pauses after so many calls | Ranks pause in turn, and each pause holds all the others. Not built. |
| **The rank lends its core between two calls, at multiples of 16 ms on the host's clock** | Exact, and it is the `flush` event that Score-P's traces already have. Ranks pause together. |

A rank pauses before a wait or after a collective, when its partners have what they need to reach their
own pause. It never pauses within a run of polls, which the graph would no longer merge.

A small ocean model with 4 ranks at 0.9 million calls a second each, three alternating runs, in
seconds. The new build had no link-time optimisation, and none of the changes of the next section.

| Cores | Untraced | 0.2.0 | With idle cores and handovers |
|---|---|---|---|
| 5 | 1.76, 1.77, 1.99 | 2.58, 2.59, 1.84 | 2.17, 2.16, 1.84 |
| 4 | 1.71, 1.71, 1.65 | 2.58, 2.51, 2.54 | 2.39, 2.21, 2.40 |

## The library's own time

A profile put a quarter of the library's time on the two atomic operations of its mutex, and a seventh on
a `push` just after `MPI_Isend`. We read both as waits for the store queue, which holds MPI's stores to
another rank's memory. So the lock is now biased to one thread, with `membarrier` to take the bias away,
and arguments are no longer copied. With a spare core, `solver.c` lost 50% (43 to 52) before the lock and
19% (15 to 25) after, in five pairs each, though the machine's speed drifted between them. The arguments
took the library's samples from 135 to 113 ns a call, in one profile each.

Whole runs scatter by more than the target. So a scratch build switched parts of the library off, and
one job alternated between them every 6 ms. Medians of 100 turns in two jobs, over 1,000 ns a call:

| The library | Added, ns a call |
|---|---|
| Whole | 118, 107 |
| Without asking a datatype's size | 119, 105 |
| Without writing to the ring | 101, 93 |
| Without the clock | 97, 88 |
| Without the ring, the lock and the call's site | 84, 77 |
| Without all of those | 66, 53 |
| Only passing the call on | 15, 17 |

With turns of 70 ms, so that the agent's work fell in the traced ones, the whole was 127 and 132 ns.
Prefetching three lines of the ring, or twice as far ahead, gained nothing. No one part is large.

## The agent's own time

The allocator asks for huge pages, and clearing them was 15% of the samples in `ripplecast` processes, in bursts all through a
run. The agent now refuses them. Two copies of a structure that stalled on store forwarding are gone.
Neither gain was measured alone. The rest of its profile is flat, at about 150 to 200 ns a call.

## Where it stands

The target was under 15% at a million calls a second a rank, with a core to spare. Whole runs miss it.
On an idle machine, `solver.c` with 4 ranks on 5 cores lost 20, 19 and 23% in three sets of three pairs,
and 17, 42 and 26% in three sets of seven. On 4 cores it lost 24 to 40%. Within one job the steady cost
was 13%, as above.

The worst runs are those in which four agents fill the spare core. Under 15% idle they all leave it, and
the job runs as on a full node until the next measurement. Five more pairs, with the time handed over:

| Untraced, ns a call | Added | Handed over by all ranks, ms |
|---|---|---|
| 1,014; 982; 993 | 9%; 16%; 17% | 39; 96; 41 |
| 888; 899 | 32%; 50% | 605; 1,158 |

That is not all of it: with two ranks and one spare core, two pairs lost 17 and 56%, with only 25 ms handed
over. The spare core of a virtual machine may be the other half of a rank's.

So a second design kept a core that only agents fill, for as long as they keep up. Agents ran one step nicer
than their ranks, which makes the kernel count their time apart
([the patch](paths/agents-keep-a-full-core.patch), against 5859e78). It lost. On another idle machine, with the
two builds alternating, these are the medians of five pairs, and the least and most of any pair:

| 4 ranks | Leave a core under 15% idle | Keep it while they keep up |
|---|---|---|
| On 5 cores | 13, 15 and 13% (1 to 27) | 22, 20 and 20% (10 to 34) |
| On 4 cores | 38, 30 and 35% | 32, 39 and 31% |

We do not know why. On that host the first design never had the very bad runs that the second was to cure,
and it met the target in two sets of three. So the figure depends on the host as much as on the design.

OpenFOAM's `icoFoam`, on a cavity of 2,500 cells with 4 ranks, three alternating runs, in seconds:

| Cores | Untraced | 0.2.0 | Now |
|---|---|---|---|
| 5 | 0.93, 0.81, 0.87 | 1.13, 1.19, 1.09 | 0.96, 0.95, 0.96 |
| 4 | 1.02, 1.18, 1.02 | 1.43, 1.40, 1.62 | 1.44, 1.33, 1.27 |

On 4 cores `diagnose` gave the tracer 9.9% of the run, and on 5 cores 0.7%.
