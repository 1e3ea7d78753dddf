# Pruning the sweep under repeating noise

**Problem.** Periodic, coscheduled and measured noise [keep one clock](noise-restarts.md), so a run is one segment and its sweep is serial. The hour of `ocean`
(65,536 ranks, 8,500 steps) took 30 s on 300 one-core machines with such noise everywhere. With noise on one node it ran as one chained difference, and was not done after 90 s.

[Timetables](timetables.md) have since taken over most such runs.

**Roofline.** Each machine has 135 million events: about 0.35 s to unpack and 0.25 s to simulate. 300 hand-overs take at least 0.3 s, and a run has a fixed 0.3 s. For a run of 2 s that
leaves 0.8 s for whatever shortens the sweep and for the sweep itself, so under 100 us a step, where a full sweep takes 1,900.

## Options

| Design | Serial time a step | Outcome |
|---|---|---|
| A chained difference (one node) | About 5 ms of CPU | The least CPU time of all, and still used with under 20 cores |
| A section's length as a function of its start, composed in a tree | None | Not built. Finding the function needs the near-longest paths first, which is pruning; it would then save only the search and the hand-overs |
| A max-plus summary of the quiet ranks | Not measured | Not built. It takes a pass for each noisy wait, 160 for a node of `ocean`, where pruning takes one |
| Tiers of 512 to 32,768 waits, each swept in full | 36 to 40 us in a prototype with simpler costs | A search needs no tiers |
| One skeleton, searched best first with a heap | 18 us on one node, 100 to 160 on all | Replaced |
| **One skeleton, searched depth first** | **9 us on one node, 85 on all** | Built |

## Why it is exact

After a cut all ranks have one clock, and the next cut's time is the end of the longest path. A *leg* is a rank's work between two waits. It meets at most one detour, and one more for each whole gap
in its length; measured detours have a bound of the same form. One pass in lanes with those charges gives each time a *ceiling*.

Pruning then goes back from the last cut, always along the edge whose path has the highest ceiling. Take any path that is not wholly kept, and its last hop that is not. That hop leads to a kept wait, so it was a candidate,
and its ceiling is at most the *bar*: the highest of any candidate that was left. If the search finds a kept path that reaches the bar, no other is longer. Otherwise that section is swept in full.
Pruning stops early once the bar is a length that some kept path always has, and such a skeleton cannot fail. That is the usual case on one node.

The engine still simulates every slab and must end at the baton, so a mistake here would fail a run, and not publish it.

Two cases have lower ceilings. If all ranks share one phase, the ceilings leave detours out, and the search adds them to a whole tail at once. And see `solver` below.

## Figures

Nanoseconds of CPU for each event, from `run_speed` on 65,536 ranks with 2% in detours of 1 ms. The machine had two to three times more threads than cores, and equal runs differed by up to a half.
Unpacking takes 2 to 3.6 for `ocean` and 4 to 6 for `solver`, as before.

| Trace and noise | Sweep before | Sweep now | Pruning, side by side | Sections swept in full |
|---|---|---|---|---|
| `ocean`, periodic on node 417 | 0.18 to 0.27 | **0.002** | 0.5 to 1.1 | 0 of 10 |
| `ocean`, coscheduled | 0.27 to 0.32 | **0.001 to 0.002** | 0.8 to 1.1 | 0 of 10 |
| `ocean`, periodic on all, 8 seeds | 0.43 | **0.031** | 4.8 | 1 of 80 |
| `solver`, periodic on all, 3 seeds | 0.41 | **0.050** | 11.5 | Not counted |

Extrapolated to the hour, the serial sweeps take 0.08 s on one node, 1.3 s on all, and 2 s for `solver`.

Whole runs of `ocean` on eight servers of four threads, with a round trip of 1 ms, alternating with 0.4.0. All digests were those of 0.4.0 and of a run that was not relayed.
The new build had no link-time optimisation, and took about 1.3 times the CPU time of 0.4.0 on runs that are not pruned. The first run on the quiet machine is in brackets.

| Machine and events | Noise | 0.4.0, s | Now, s | 0.4.0, CPU s | Now, CPU s | Now, serial ms |
|---|---|---|---|---|---|---|
| Nearly quiet, 477 million | Node 417 | 0.65 to 0.87 (0.85) | **0.26 to 0.28** (0.49) | 0.4 to 0.6 | 3.8 to 4.0 (8.9) | 1 to 2 |
| The same | All ranks | 0.32 to 0.35 (0.39) | 0.36 to 0.38 (0.39) | 2.3 to 2.6 (3.7) | 5.3 to 5.7 | 21 to 27 |
| Four threads for each core, 305 million | Node 417 | 0.54 to 0.65 | 0.72 to 0.89 | 0.3 | 2.4 to 3.9 | 1 to 3 |
| The same | All ranks | 0.69 to 1.11 | 1.13 to 1.17 | 1.7 to 2.6 | 4.1 to 4.3 | 46 to 87 |

So pruning trades CPU time for serial time. On all ranks it **gains nothing with 32 cores**, and on a busy machine it loses; `solver` and `hotspot` were 1.2 to 1.7 times slower there too. Its gain on 300 machines is only extrapolated.

| Hops kept of a step of `ocean` | Steps swept in full | Pruning | Sweep |
|---|---|---|---|
| 8,700 | 12 of 80 | 3.4 | 0.127 |
| 12,000 | 7 of 80 | 3.8 | 0.086 |
| **17,000** | 1 of 80 | 4.8 | 0.031 |

The number that is needed hardly falls with the job's size, since it is set by the chance that a path meets its worst detours. With 40 hops for the root of a section's operations, a fifth of the steps fail on
16,384 ranks and two fifths on 4,096. A hop costs 80 times a swept operation, so the number is also capped by the cores that wait.

## `solver`

An iteration is 50 us of work with two legs, and every path has the same ceiling of two detours, so nothing was pruned. Yet few paths meet two: the second rank's detour must begin before the first's has ended,
and it adds only the difference of their phases. That does not depend on the start. So in a section that is shorter than the period, a leg after one that was charged in full is charged only that difference, or nothing.
One pair of neighbours in 50 is left. A third leg is charged in full again, so sections with more legs will gain less.

It first failed all the same, with ceilings of three detours. The allreduce's own cost, which no detour interrupts, had counted as a leg. A leg now has such time both before and after its work.

## What failed

- Prefetching along the way back did not measurably change the 0.9 us a hop, of which over half is spent reading lengths and edges. It was taken out.
- Putting each wait's hops side by side gained less than the machine's scatter. It stays, since it needs no link in each hop.
- Searching where the baton arrives, in place of a thread for each slab, left a run on 64 local servers at 0.32 s, since their CPU time set the pace. It stays for longer chains, where it has not been timed.
- Skeletons for sections that no detour falls in took 0.21 ns an event where [passing over them](quiet-sections.md) takes 0.04. Slabs with few detours are not pruned.
- `hotspot` is not pruned at all, even on one node. The likely cause is its hot ranks' 40 short legs in a step, each of which is charged a detour. Nor was `ocean` on 4,096 ranks with detours of 10 ms. A slab tries its first skeletons on a made-up start, and gives up if they fail.

The leader's scheduler asked each idle server for work once for each of its eight slots, after every baton. It now asks once. That was found by reading, and not timed.

## Not built

- A second pass in lanes, backwards, in place of the heap. It should halve the cost of pruning on all ranks.
- Sections that span windows, and several sources of noise.
- For one node, tasks that simulate only what differs from their baton. They would save a third of the CPU time.
