# Runs that keep less

**Problem.** One core ran `ocean` at 394 M events/s where the target is 500, and the other traces were to be twice as fast
as in `9e84fc9`. [Narrow lanes](narrow-lanes.md) had left a flat profile.

Rates are M events a CPU second of the engine alone, with 2% jitter and AVX-512, the best of 9 or more in turn. The machine
was busy, with a load of 40 to 150 on 32 cores and no counters, so only figures in one row compare, and 5% is noise.
Every change kept the digests, and a hash of all tallies and totals.

## The roof

A row of `ocean` took 200 ns for about 12 instructions, which need some 50. It touched about 30 cache lines, none of them
in the core's own cache: 9 of its bundle, 8 that it posts, 8 that it reads, and its lists. At 6 to 7 ns a line, that is the whole
time. So large jobs are bound by lines a row, and the roof for 21 lines is about 1,200 M/s in the kernel alone.

Jobs of few ranks are in the cache, and are bound by their instructions: 0.4 to 1.25 an event where `ocean` has 0.06, with 1.5 to 4.4 lanes
in a piece of work. A piece takes 60 machine instructions and 25 cycles, and the chain from one pack's head to the next is 12.

## What was kept

| Change | Before, after |
|---|---|
| **No totals in a what-if.** Waiting goes straight to its phase, and an edge keeps its slot, not its origin. A new longest wait looks the origin up | `ocean` 487, 616; `solver` 342, 566; `coupled` 293, 335; FD4 37, 52; OpenFOAM 160, 175 |
| The same kernel when it keeps totals, with the rows below | `ocean` 524, 584; `solver` 396, 614; `hotspot` 251, 289; FD4 53, 53 |
| A table of inlets by shard, sums by intrinsics, no gather for up to 4 lanes | `irregular` 106, 118; NWChem 266, 290; FD4 61, 66; `hotspot` 436, 462 |
| A load for each lane in place of every gather, which took 45 cycles | `hotspot` 442, 481; the others within 3%. Not tried on Intel |
| **Full shards where ranks have many peers and a third of the messages would cross small ones.** `irregular` had 55 sends in 1,000 events, each five cache misses | 101, 204, and 2.2 bytes an event of programs for 2.8 |
| By timestamp, one tile at a time, and a list of sends for each NIC | Model costs: `hotspot` 7.7, 8.6; `irregular` 6.2, 7.2. `ordered` within 7% |
| Detail, edges and rows are expanded with `popcnt` and AVX2. They had the baseline's instructions | Model costs: MITgcm 27, 35; FD4 6.1, 6.7; `hotspot` 7.1, 7.7. The build's new packer is in these too |
| The portable vector is not inlined by force. It had made functions of 594 and 413 KB | The crate compiles in 33 s, from about 3 minutes |

Leaving totals out is a trade. On a lone server, the first `waits` or heat map of a dense what-if now simulates it again, as it
already did on a cluster. It pays if fewer than about one what-if in five is asked that. Differences still keep theirs, since making
them again would take a dense run.

## Whole commands

Against `9e84fc9`, on one core: M events a CPU second of server and client, the median of five in turn, and their range. The load was about 200,
and our build had no link-time optimisation, so only the ratios mean much.

| | Now | `9e84fc9` | Ratio |
|---|---|---|---|
| `ocean`, 200 M events | 294 (245 to 466) | 221 (168 to 238) | 1.3 |
| `solver`, 76 M | 258 (163 to 323) | 113 (80 to 170) | 2.3 |
| `hotspot`, 52 M | 119 (113 to 185) | 69 (56 to 130) | 1.7 |
| `coupled`, 54 M | 162 (89 to 185) | 115 (114 to 119) | 1.4 |
| OpenFOAM, 6 ranks, 22 M | 96 (56 to 101) | 19 (15 to 22) | 5.1, most of it from before these changes |
| FD4 | 23 (21 to 43) | 22 (13 to 32) | 1.1 |
| NWChem; Quantum ESPRESSO; Meep | 136; 46; 42 | 106; 34; 32 | 1.3 each |

## What lost

| Design | Result |
|---|---|
| Rows of one lane in the vector kernel too | Quantum ESPRESSO 83, 56 |
| The loop of works and posts in a function of its own, to keep its cursors in registers | NWChem 288, 291; `solver` 612, 507; OpenFOAM 170, 133 |
| [Skipping other lanes' instructions without branches](paths/engine-branchless-lanes.patch), under `ordered` | Within 2% on four real traces |
| Gathering a node's sends before storing them, and finding causes only after calls of no length | Within 4% |
| Asking early for the receiving tile's table | Nothing that we could measure. It went in with the loads, and stayed |

The first rule for full shards went by the crossing alone. That took in `ocean` on 4,096 ranks, whose what-if on one node then
simulated a quarter of the events. A test of differences showed it.

Wrong guesses: that `ordered` lost its time to mispredicted branches, and that the compiler makes vectors of a sum over lanes. It made
16 extractions.

## Not built

- **One piece for a run of works,** with the pieces apart for slow-downs and detours. NWChem has 49 works a row and Meep 20, so this is the only way
  that we see to double them. It changes the encoding for every reader, and costs bytes.
- **Pricing model costs in the program's order.** Decoding the detail, pricing it and packing it again is 45% of FD4's time and 80% of OpenFOAM's.
  It would be a second pricing beside the one that detail needs, and by our estimate gain a quarter on FD4.
- **No huge pages for a run.** A cold command on 32 cores took 880 MB with them and 365 MB without, and 1.8 to 2.5 s of system time
  against 0.4 to 0.6. Each thread's heap touches a little of many. One core did not differ, and builds gain from them.
