# A first answer sooner

**Problem.** On 300 one-core machines the hour of `ocean` took 38 s from its seal to its first run, and 5 s more to `why`. Matching took 23 s of that, and 57% of those
were spent on the network: 109 GB of slices and 52 GB of tiles. Real programs cost six times as much for each event, and no benchmark showed it. The aim is 15 s, and 300 ns an event for real programs.
**Both aims are still missed.** The changes below take 40 to 50% off a real program's first answer, and under a tenth off the others'. None has run on 300 machines. [The limit](#what-stands-in-the-way) is the design, and [the next steps](#next) replace it.

## A pattern that costs what real programs do

`particles` has a size for each sender, late messages and polling. Its steps are marked, so it leaves out the search for steps, which is a fifth of LAMMPS's build.

| Before any change, in memory | `ocean` | `coupled` | `particles` | LAMMPS, 32 ranks | GROMACS, 4 | FD4, 1,024 |
|---|---|---|---|---|---|---|
| CPU ns an event | 102 | 346 | 856 | 913 | 1,069 | 1,718 |
| Bytes of slices | 2.35 | 4.20 | 4.18 | 3.15 | 5.51 | 5.10 |
| Bytes of tiles | 2.72 | 2.73 | 15.0 | 17.9 | 4.73 | 28.9 |

All CPU times here are single runs on a machine with one to six runnable threads a core. They are about twice those of an idle one, and good to about a third. Bytes are exact.

## What each change gained

`benches/build.py` on five one-thread servers with TLS. Each cell has the CPU ns and the bytes of one event from the seal to the first `why`, and both at 40 ns a byte.

| | `ocean` | `coupled` | `particles` | LAMMPS |
|---|---|---|---|---|
| Before | 178, 5.8: **409** | 628, 8.4: **964** | 1,257, 22.3: **2,148** | 1,736, 35.8: **3,170** |
| Copies later | | 610, 5.8: 840 | 1,344, 8.6: 1,688 | 2,042, 27.3: 3,134 |
| And ends later, and smaller slices | 195, 4.7: **381** | 660, 5.4: **877** | 816, 6.2: **1,063** | 1,223, 17.6: **1,926** |
| Bytes while matching, before | | | 19.9 | 27.5 |
| In that third row | 3.6 | 2.8 | 2.7 | 3.6 |
| With the two mistakes below mended | 2.3 | 2.7 | 2.8 | 3.9 |
| To the first what-if: before; in the third row | 417; 393 | 996; 914 | 2,498; **3,001** | 4,319; **5,044** |

The last form was run only without optimisation, so it has no CPU times. Patterns have 8,192 ranks. Every digest was as before, and LAMMPS's range was that of a build that makes its ends at once.
**A real program's first what-if became a fifth dearer,** if it follows at once. It makes the ends, and servers that take over its tasks fetch whole tiles.
The table's tasks also go to second holders that have no copy yet, and copies trickle on beside it: the first `why` of LAMMPS moved 8 to 13 bytes an event, for 3.8. Which of the two did that was not separated.

**Copies later.** A window stays with its builder, so builders now follow the placement. An earlier try left out only the second copy of whole windows, and gained a second.
The slices stand in for the copies, so they are kept. A builder that dies has its finished tasks done again in the same stage.
With that forced on, the simulation's faults in mid-build cost at most 1.5 s in 27 seeds.
The first version made no copies at all on a disk that was two thirds full, since it took them for spares. Two more mistakes showed only in the bytes.
Told that second holders could take tasks without sending tiles, the scheduler moved each builder between its rows, at a warm-up each time. And a trace with one shard and few cuts had one first holder, which built every window.

**Ends later.** A second pass matches the window again and encodes only the ends. That is more work in all, and it falls on the first what-if or `diagnose` that comes before a lull has ended.

| Option for the ends | Verdict |
|---|---|
| Match again from the slices | Chosen. It needs no new format, and lost tiles take the same path |
| Store how each end differs, and derive it from the likeliest tiles | Not built. Levels span the window, so it too needs all shards, and decoding them saves only a part of the matching |
| Keep a window's slices on its builder | Not built. It saves 2 to 4 bytes an event in the second pass, but windows that were taken over still need the slicers |
| Make them only when asked | No: a user who comes a day later would wait a minute for a what-if |

**Smaller slices.** Bytes an event, for each way of coding one part:

| | `ocean` | `split` | `hotspot` | `coupled` | `particles` | LAMMPS | GROMACS | FD4 |
|---|---|---|---|---|---|---|---|---|
| Lengths in bit-packed blocks, sorted by kind only if the pattern recurs | 2.13 | 1.56 | 1.82 | 2.93 | 2.66 | 2.52 | 2.43 | 3.06 |
| Always sorted | 2.11 | 1.49 | 1.50 | 1.82 | 1.74 | 2.28 | 2.31 | 2.71 |
| **In the chunks' Golomb code** | 2.07 | 1.36 | 1.37 | 1.66 | 1.41 | 1.67 | 1.91 | 2.15 |
| Halves' numbers as differences, now mostly predicted | 0.01 | 0.27 | 0.12 | 0.19 | 0.11 | 0.23 | 1.82 | 0.41 |
| **Patterns in LZ4** | 0.14 | 0.09 | 0.45 | 0.62 | 1.30 | 0.37 | 1.21 | 1.57 |
| In zstd, four windows together | 0.10 | 0.06 | 0.20 | 0.32 | 0.83 | 0.22 | 0.81 | 1.13 |
| Whole slices, before | 2.35 | 1.98 | 2.49 | 4.20 | 4.18 | 3.15 | 5.51 | 5.10 |
| After | 2.30 | 1.52 | 1.94 | 2.86 | 2.90 | 2.08 | 3.43 | 4.07 |

The new code's CPU time was lost in the noise. Zstd was not taken, since by estimate it costs the time that its bytes save.

| Also tried or weighed | Result |
|---|---|
| Only messages that touch a slow node leave the matcher's fast path | The same tiles. FD4 took 2,292 ns for 2,310, which is noise. Kept, since it shares a function |
| Find steps from some of the ranks | Not exact. Each rank needs a mark of its own, and the choice goes by medians over all |
| Merge a run of compute blocks in slices, and make detail later | By calculation it halves `ocean`'s slices, and does nothing for real programs, which have one block between calls |

## What stands in the way

For 15 s, an event may cost 110 ns. `ocean`'s slices alone are 2.3 bytes, which is 58 ns at the 25 a byte that 300 machines showed, and its stages take 60 more on an idle core.
Real programs have no hot spot left: without the ends, no function of ours has over 5% of LAMMPS's, FD4's or `particles`' build. Finding steps has 19% of LAMMPS's, reading and slicing about 20%, matching 25% and encoding 25%.
So the first answer must do without slices and tiles.

## Next

The first `why` needs the plan, each step's end, the loss table, and the tiles of a few windows. Only the table needs all events, and of each wait it needs only the residual.

1. **Let the table and the recording's outline take cells from any source.** Today `sim::loss` reads programs, and a run must be published first. A cell is one rank's sum and longest piece for a class in a step.
2. **Publish a graph before its windows.** `Window`, the seams and the health report's tally come from matching. Events, phases and ends follow from the survey, but for a cut that matching denies. `has_ends`, `carried` and the tally must move out of the plan.
   `rebuild.rs` already makes any window on demand. It should slice only that window, from a reader's checkpoint, which the survey can save as snapshots do.
3. **Compute residuals where the chunks lie,** in the survey's own reading. Costs are fitted on the lead-in, so they can be known by then. A wait's residual needs these, in this order:

   | From other ranks | Today in | By |
   |---|---|---|
   | The partner's post | `window/link.rs` | One swap of start times by channel. A probe measured 0.4 to 2.2 bytes an event |
   | A collective's last entry, root, givers or prefix | `collectives.rs`, `reach.rs`, `few_shares.rs` | A reduction over holders. Members that leave early need the list of entries |
   | The partner's move | `moves.rs` | A second swap, since the partner finds it from the first |
   | A partner that held the call | `held.rs` | A question to that partner, only for calls far over their cost: up to 6% of events |
   | Shifts that restore causality | `repair.rs` | Nothing. Such a trace takes its table from tiles |

   Make `Wait` generic over where those come from, so that the rules exist once. Check every residual against the tiles', on the judge's programs and all real traces.
4. **Then slice and match in the background,** as the ends are now. That leaves the first what-if at today's time, so feed matching with the edges of step 3, and delete linking, warm-ups and seams.

Smaller steps that stay useful: snapshots still make their ends at once, because later builds have no slices of shared windows. A run at an end reads the likeliest tile and both ends, though it needs one program.
Runs do not know whether second holders have their copies yet. Questions [ask them](sharing-questions.md).

[The next page](slices-in-long-spans.md) weighs this plan against others, with the phases that 300 machines showed.
