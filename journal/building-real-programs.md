# Building real programs faster

**Problem.** Templates build a generated loop at 12 to 22 ns an event, and serve no window of a real program. The aim was a third
of 0.4.0's CPU time. **It was missed:** real programs build more slowly than in 0.4.0, since their windows are now anchored and
encoded up to three times, for the two ends of a range.

Figures are from `build_speed` on one thread, on a machine with three to six runnable threads a core. The sides of a comparison ran at
once, the small traces on one CPU. One binary's time still varies by 40% between comparisons.

| ns an event, one comparison | 0.4.0 | Before | After |
|---|---|---|---|
| LAMMPS, 4 ranks | 321 | 540 | 491 |
| LAMMPS, 8 ranks | 431 | 657 | 605 |
| MITgcm | 201 | 266 | 270 |
| HPCC | 136 | 171 | 172 |
| FD4 | 685 | 1,250 | 1,071 |
| `coupled`, 4,096 ranks | 291 | 325 | 300 |
| `hotspot`, 4,096 ranks | 327 | 355 | 362 |

"After" includes the forward build's look for a lead-in. Every change here kept all tiles the same, byte for byte.

## Where it goes

Before the changes below, by `perf`:

| Share of the build | LAMMPS |
|---|---|
| Windows, in all | 54% |
| Of that, the two ends | 26% |
| Of that, dealing out the slices and linking messages | 2% |
| Finding steps | 11% |
| The survey, slicing and the fit | 8 to 9% each |

No source file had over 11% on any trace.

## Options

| Option | Measured | Verdict |
|---|---|---|
| Reuse a loop's matching, with shapes kept apart from times | Not built. Its ceiling is dealing and linking: about 3% on LAMMPS and FD4 | See below |
| Find each half's move by its index, and each call's suspect once for all three anchorings | LAMMPS, 6 to 9%. FD4, 14% together with the next | Kept |
| Prefetch the partners of large messages | FD4, 2% and 10% in two runs | Kept |
| Compress patterns, in place of packing their bits | No time. Slices take 13 to 26% less, and 6% on `ocean` | Kept |
| Make the ends only when a range is asked for | Not built. Its ceiling is 26%, and every what-if with a range would then wait for a second slicing | |

**The wrong guess** was that matching is what a template saves. It saves levelling, contracting and compressing the wiring. In a real
program the wiring itself follows from the times: a call far over its cost gets an edge from whichever entry of its partner explains
it, and a large message from the call that moved it. So windows with equal shapes have different tiles.

Three times faster therefore needs other tiles: the wiring of the shapes once for a loop, and for each window and end a list of
the edges that its times add. The engine would have to level those edges itself.
