# Building real programs faster

**Problem.** Templates build a generated loop at 12 to 22 ns an event, and serve no window of a real program. The aim was a third
of 0.4.0's CPU time. But most windows of a real program now have a second tile, for an end of the range, and that made them slower than in 0.4.0.
**The aim was missed.** The build alone takes 1.0 to 1.2 times what it did, and a whole `import --json` about the same.

## Measured

These are builds in memory on one thread, with link-time optimisation, on a machine with two to four runnable threads a core. All binaries of a comparison ran at
once on one CPU, and each kept its best build of 1.5 s. Ratios are to 0.4.0: the median of three comparisons, and the worst.

| | 0.4.0, ns an event | Before | Anchored once | And the local changes | And read once |
|---|---|---|---|---|---|
| LAMMPS, recorded, 12,000 steps | 272 | 1.48, 1.49 | 1.25, 1.28 | **1.22, 1.26** | 1.20, 1.20 |
| The same, 60,000 steps, not tuned to | 278 | 1.31, 1.33 | 1.14, 1.15 | **1.10, 1.11** | |
| LAMMPS under Score-P, 4 ranks | 201 | 1.58, 1.59 | 1.37, 1.38 | **1.20, 1.22** | 1.19, 1.21 |
| The same, 8 ranks | 334 | 1.35, 1.36 | 1.23, 1.25 | **0.98, 1.01** | 0.93, 0.96 |
| MITgcm | 178 | 1.24, 1.26 | 1.19, 1.22 | **1.10, 1.13** | 1.02, 1.09 |
| HPCC | 124 | 1.26, 1.27 | 1.25, 1.25 | **1.12, 1.13** | 0.95, 0.96 |
| FD4 | 566 | 1.35, 1.36 | 1.24, 1.25 | **1.14, 1.16** | 1.06, 1.07 |
| `coupled`, 4,096 ranks | 241 | 1.02, 1.04 | 1.02, 1.02 | **1.00, 1.03** | 1.05, 1.14 |

The bold column is what was kept. On each trace, the plan, the health report and the entries, links and costs of all three graphs stayed the same.

| CPU seconds of `import --json` on a home of four cores, least and most of three | 0.4.0 | Before | After |
|---|---|---|---|
| LAMMPS, 12,000 steps | 0.84 to 1.03 | 0.94 to 1.33 | 0.85 to 0.96 |
| LAMMPS, 60,000 steps | 3.6 to 4.5 | 4.9 to 5.3 | 4.1 to 4.4 |
| LAMMPS under Score-P, 4 ranks | 0.26 to 0.32 | 0.32 to 0.40 | 0.29 to 0.36 |
| MITgcm | 0.26 to 0.30 | 0.30 to 0.31 | 0.28 to 0.32 |
| HPCC | 0.19 to 0.21 | 0.21 to 0.23 | 0.18 to 0.20 |

"After" also keeps freed pages for longer. Of the third, 23% is the client's reading and encoding, 16% storing and the cache, 22% surveys and slices,
36% the fit and the windows, and 1% the recording's run. Without `--json`, `import` now goes on to diagnose the job, which takes the second from 4 CPU seconds to 18.

## Where it goes

| Share of the build | LAMMPS, 12,000 steps: before | After |
|---|---|---|
| Finding steps | 20% | 25% |
| The survey and slicing | 15% | 19% |
| Anchoring, for the likeliest graph and for an end | 14% and 9% | 9% in all |
| Levelling, contracting and packing, likewise | 14% and 15% | 15% and 17% |

**The roofline.** Decoding an event's times takes 2.6 ns, and hashing its 6 bytes of tiles 1 ns. A window that needs only its times takes 12 to 22 ns for each graph.
The other 200 ns work out structure, in dozens of passes of 1 to 9 ns each. No function has over 4%.

## Options

| Option | Measured | Verdict |
|---|---|---|
| **Anchor once.** A call notes how the ends differ, and an end is the likeliest draft with those changes. What a message waits for is worked out once for each size | Up to 16% | Kept |
| **Read once.** Slicing takes the survey's batches, and does not decode, label and follow requests again | A prototype: 1 to 15% on real programs, and a loss on generated ones | Dropped. It holds all of a server's ranks in memory between two stages |
| Reuse the wiring of an earlier window, whatever its sizes | Counted, not built: 146 of 146 windows of LAMMPS differ in it, and 15 of 16 of MITgcm | Nothing to reuse |
| The fit copies its messages into the order of their calls, and skips calls that can show no flight. Slow and crowded calls stay on the fast path. Steps are found with flat tables | Together 4 to 19%, most of it the fit on small traces | Kept |
| Fewer copies while contracting | 0 to 6% | Kept |
| The bounds of an instruction's edges over all 16 lanes, with no branch | 2 to 9% slower on LAMMPS and MITgcm | Dropped |
| One unit of code generation for `graph` and `tile` | Nothing | Dropped |
| Make the ends only when a range is asked for | Not built. Its ceiling is now 20%, and the first what-if would pay that and the decoding of every tile | |

**The wrong guess** was that matching is what a template saves. Dealing and linking are about 5%. It saves levelling, contracting and compressing the wiring. In a real
program the wiring itself follows from the times: a call far over its cost gets an edge from whichever entry of its partner explains
it, and a large message from the call that moved it. So windows with equal shapes have different tiles.

Three times faster therefore needs other tiles: the wiring of the shapes once for a loop, and for each window and end a list of
the edges that its times add. The engine would have to level those edges itself. It also needs a cheaper search for steps, which alone takes most of the aim.

**One thing changed on purpose.** Under a coarse timer, the low end used to break its own cycles of ties. It now has those of the likeliest graph broken already, so it never has an edge that that one lacks.
