# Delay graphs and scouts: noise on `coupled` and `hotspot`

**Problem.** On 300 one-core machines, any jitter on the hour of `coupled` was about half done after 40 s, even on one node. Periodic jitter on `hotspot` was 10 to 15% done after 20 s. The target is 10 s.
`coupled` has no cuts, so all its noise keeps one clock. `hotspot` has cuts, but 45 legs in a row between them, which defeats the ceilings of [timetables](timetables.md) and [pruning](pruned-sweeps.md).
Both were swept in full, by one core at a time.

**Roofline.** Unpacking and the engine take 1.5 to 2 s on the mean machine. That leaves about 5 s for the chain of 294 slabs, or 17 ms for each, where a full sweep takes 80 to 180.

Figures here are nanoseconds of CPU for each event, from `run_speed` on 65,536 ranks unless they say otherwise. The build had no link-time optimisation, the machine had four to six threads for each core, and equal runs differed by up to a half.

## Noise on few ranks

| Design | Outcome |
|---|---|
| A difference whose offset follows wide collectives | Not built. An awake shard runs twice and whole, which is 0.3 ns for each event of the trace, and all of it serial |
| Guess the offsets, and rehearse until they settle | Not built. A start that is a millisecond off meets other detours, so the error grows along the run |
| A flag on each row of the sweep, for "as late as the rest" | Not built. It still visits every row, and so gains a factor of three to five |
| **A delay graph, with guards** | Built |
| **The same, contracted** | Built, for `hotspot` |

| Noise on node 417 | Sweep before | Now | Finding the graph, side by side |
|---|---|---|---|
| `coupled`, random, a slab of 12 windows | 0.41, 0.51 | 0.13, 0.15 | About 3 |
| `hotspot`, periodic, 13 windows | 1.07, 1.10 | 0.11, 0.25 | 6 to 7; 9 on node 1417 |

What is left is mostly fixed for a slab: two windows of the first were swept in full, and one of the second. On servers, a slab of 23 windows of `coupled` took 8 ms of CPU time from its baton to the next.

**Why it is exact.** Each time is its reference plus its node's delay. Quiet work keeps that, and so does a wait whose causes all have one node. Any other wait either gets a node that takes the true maximum, or a guard which says that the reference's winner still wins.
So if the equation holds at a gate, and the guards after it hold, it holds at the next. The reference need not be the recording for this, which is why it can begin from zeros. The sweep checks the whole state at the gate where it enters.

**The first graph gave up on `hotspot`.** Its ranks are numbered at random, so a node nearly always has one among the hot ones, and its delay reaches most of their 130,000 legs before the allreduce. But only about 200 values of a step are read by noisy work or by the join.
A pass back, with one of those in each lane, finds the least slack from each piece of noisy work to each of them, and the waits in between go.

## Repeating noise on all ranks of `hotspot`

**Dials for the end of each sector** ([patch](paths/timetables-deep-dials.patch)). A dial charges a leg any detour that a start in its sector brings, and over 45 legs that adds up. One that holds for the sector's last start alone loses a sector once.
The ceiling came down to 90.1 ms for a step of 87.6. It was not enough:

| Search | Legs visited | ns an event | Starts left out |
|---|---|---|---|
| The whole period at once | 12,000, with 100 pieces each | 93 to 119 | All |
| A 32nd of it at a time | 8,000 to 20,000 for each | 128 to 141 | 64% |
| A 128th | 3,000 to 18,000 for each | 130 to 132 | 71% |

We had expected about 1,400 legs for each part. A whole timetable would take some 350 ns an event, so this was dropped. Such sections are now not searched at all: on the hour, the searches that were bound to fail took 1.6 and 5.6 s.

**Scouts.** Where detours set the pace, the end of a step stands still for most starts. On 32,768 ranks, 128 starts spread over a period had 69 different times after one step, 38 after three and 21 after ten.

| Scouts | Share of starts that have met none after 1, 2, 3, 5 and 10 steps |
|---|---|
| 16 | 81%, 61%, 47%, 35%, 19% |
| 32 | 58%, 26%, 20%, 15%, 6% |
| 64 | 26%, 12%, 7%, 6%, 0% |

For a slab of 24 such steps, the sweep went from 0.57 and 0.61 ns an event to **0.08**, after 23 ns of scouting. That is five times the CPU time of the rest of the run, so scouts have the lowest priority, and go only while their slab waits.
A slab now spans all the rows of its server, since each slab pays for the steps until its sweep meets a scout.

We first compared whole states by their hash, so that `coupled` could have scouts too. None of 24 met another within 45 steps there, and we did not find out why. So scouts now compare only the times of cuts.

## Smaller changes

- **Batons** go in packed columns: 740 kB for `coupled` and 183 for `split`. We did not measure the old form, in which a time alone took 6 or 7 bytes.
- **Slabs in parts.** The planner reckons 1.3 and 1.7 bytes an event for these two jobs, and they take 3.8 and 5.7. A slab of over three times the estimate had its rest unpacked while the whole run waited. We take that for why a slab of `coupled` took 290 ms on 300 machines, though the logs could not show it.
- **`split`** holds its whole windows in rounds in every crew, so that its sweeps overlap when repeating noise makes one chain of them all.
- **The first round of rehearsals** takes only each slab's tail. On the hour of `coupled` that round had taken 4.7 s of 9.8.

## Checks

A second reader ran 394 random scenarios on servers, half of them with a kill, a pause or a cancel, and each gave the digest of one partition. It could not see how many used either design.
On recordings of MITgcm, LAMMPS and HPCC, slabs that followed a delay graph or a scout through 597 windows ended with the engine's bytes.

## Left

**The hour has not been timed with these changes.** By extrapolation, noise on a node takes 8 to 11 s on `coupled` and 7 to 10 on `hotspot`. Periodic noise on all ranks takes 15 to 20 s on `hotspot`, and 11 to 14 on `split`.

**Noise on all ranks of `coupled`** is still swept in full, at 0.6 to 0.8 ns an event. Random noise has no period to bound the starts, and by the end of the hour they are uncertain by about 90 ms.
Splitting its ranks between servers would cost a trip in each of 13,000 steps. Only a change of the model, which would let noise restart at a collective that is no cut, is known to mend it.
