# The contracted engine

**Problem.** [The first kernel](engine-kernel.md) interpreted every event and found its order again in
every run: 36 M events/s on one core, where a standalone prototype of the same recurrence on a regular grid reached 760
to 1,350 M. Tuning it had given 1.25x.

Rates here are M events per CPU second of the engine alone (`run_speed`), at 65,536 ranks with 2% jitter
unless said. They come from Zen 5 virtual machines whose speed changed by up to 2x from one minute to the
next, so versions ran alternately. Current figures are in docs/performance.md.

## Programs

The build now stores waits in the order of their levels, in rows of up to 16 ranks, and one kernel executes
rows. A step of `ocean` becomes 0.07 instructions an event, and 0.75 bytes.

| Trace | Lanes a row | Instructions an event | Bytes an event of programs |
|---|---|---|---|
| `ocean` | 16.0 | 0.07 | 0.75 |
| `solver` | 16.0 | 0.13 | 1.0 |
| `split` | 15.4 | 0.19 | 1.6 |
| `coupled` | 15.5 | 0.11 | 1.1 |
| `hotspot` | 15.2 | 0.13 | 1.4 |
| LAMMPS, 8 ranks | 7.6 | 0.39 | 2.2 |
| FD4 | 7.4 | | 6.5 |

Vectors go across ranks, and [not across steps](vectors-across-steps.md).

## What made it faster

| Change | Before | After |
|---|---|---|
| The kernel's cursors in registers, rare paths in functions of their own, finished tiles' memory reused | `ocean` 57 (Zen 3, whole command) | Measured only with the next row |
| A kernel for AVX2, and 32-bit weights in the digest | | 162 |
| One decoded wiring for all shards that have it. Peers are stored apart | `solver` at 16,384 ranks: 84 to 96 | 225 to 245 |
| Values copied straight between open tiles, and neighbouring slots loaded without a gather | `ocean` 151 to 158 | 141 to 158: no gain that we could measure |
| A tile's lists prefetched at once when it opens | halos 166 to 184 | 174 to 180 |

Wrong guesses:

- **We tuned for AVX-512 first.** The benchmark machine had only AVX2 and ran the portable code, which the
  compiler hardly vectorises: AVX2 has no 64-bit multiply, maximum or masks.
- **A closure in the AVX2 code halved its speed**, since it was not inlined and so had no vector instructions.
- **We expected `ocean` to share wiring.** Its continents make every shard differ.
- **We took cache misses for the limit.** Prefetching gave a few per cent. The work for each tile and
  stage mattered more, as the next table shows.

## The size of a shard

Outside the kernel, each tile is opened, parked at its cut and settled, and values are copied between
shards. At 128 ranks that was over half of the time.

| Ranks a shard | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|
| `ocean`, jitter | 261 to 275 | 325 to 336 | 352 to 397 | 415 to 427 |
| `ocean`, slower halos | 336 to 344 | 439 to 455 | 489 to 552 | 569 to 588 |
| `ocean`, bytes an event | 2.60 | 2.48 | 2.40 | 2.33 |
| `hotspot`, on a less steady machine | 45 to 49 | 77 to 80 | 70 to 83 | |
| `coupled`, the same | 89 to 93 | 113 to 119 | 99 to 103 | |
| Share of the tiles' bytes that jitter on node 417 reads | 1.5% | 2.7% | 3.2% | |

Larger shards are clearly faster for dense runs, but one node's what-if then read over 2% of the graph, since
a tile that woke was read whole. It needs only its program and inputs, which are 36% of it. Those are now stored
apart, and shards have 512 ranks.

## What is left

For `ocean` with slower halos and 128 ranks a shard: the kernel 42%, the scheduler and its copying 17%,
settling and preparing bundles 10%, allocation and moves 8%. Jitter adds about what it adds to the prototype.
Where wiring never repeats, decompressing and checking it is a third of the time. [Narrow lanes](narrow-lanes.md)
goes on from there.

## `ordered` and model costs became slower

Both go a rank at a time, so they turn each tile's detail back into a program with one lane a row, and run
that through the same kernel. That leaves one recurrence, but `ordered` fell from 7 to between 2 and 3, and
model costs from 13 to 5. Side by side on a quiet machine, they take 2.0 and 2.4 times as long. Preparing the tiles is about half of the time under model costs, with no part over
3%. [Prefetching a woken rank's lists](paths/engine-prefetch-tracks.patch) changed nothing.

Model costs could run in vectors if a NIC were booked by level. Levels depend on where windows end, though,
and results must not. So a NIC is now booked in recorded order, at the first free stretch. The earlier rule,
by predicted time, needed promises even under `ahead`. Comparing layouts also showed that a call which a
window divided lost its send overhead.
