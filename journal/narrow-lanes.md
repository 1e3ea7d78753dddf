# Narrow lanes, and a leaner kernel

**Problem.** [The contracted engine](contracted-engine.md) did 159 M events/s on `ocean`, where the target is
500 M, and 60 to 96 M on the other patterns. Shards of 1,024 ranks took most of the work outside the kernel
away, and left three equal parts: the kernel, the noise, and opening and settling tiles.

Rates are M events a CPU second of the engine alone, at 65,536 ranks with 2% jitter and AVX2. They come from
Zen 5 virtual machines whose speed changed by up to 2x within a minute, and no machine had cycle counters. So
we steered by `callgrind`'s count of instructions an event, at 32,768 ranks. That count includes the first
window's wiring, which a long loop decodes only once. Current figures are in docs/performance.md.

## What was tried

| Design | `ocean` | `solver` | `split` | `hotspot` | FD4 |
|---|---|---|---|---|---|
| **Rates:** lanes of 64 bits, shards of 1,024 (the kernel of `0b9a0b9`) | 270 to 327 | 239 to 283 | 125 to 133 | 108 to 122 | 31 to 33 |
| Lanes of 32 bits, edges as a stream, shards of 512 | 378 to 417 | 232 to 249 | 105 to 163 | 178 to 200 | 23 to 26 |
| And inner loops that call nothing, a cheaper logarithm, LZ4 for wiring | 329 to 484 | 314 to 420 | 163 to 229 | 165 to 255 | 42 to 44 |
| **Instructions:** lanes of 32 bits | 25.4 | 39.7 | 63.0 | 38.5 | 384 |
| And inner loops that call nothing, and so on | 20.2 | 32.2 | 52.2 | 29.7 | 288 |
| And each shape of row stored once, and a grid's edges as two runs | 19.2 | 28.2 | 44.8 | 28.7 | 279 |

The standalone prototype of the bare recurrence did 530 to 1,400 M on `ocean` on the same machines in the same minutes.

- **Lanes of 32 bits** count from a zero of their tile's own. They halve the registers and the memory, and
  AVX2 has a maximum and a multiply for them. A tile widens in place when a time does not fit: between two
  rows if a value comes from outside, and in the middle of a row if work or noise overflows. The check costs
  nothing, since the limit counts as the next detour. FD4's windows last 5 s, so it is always wide.
- **Noise** was serial: each draw waited for the mask of the one before. A lane that has stopped never goes
  on, so all lanes now draw ahead. Cells are at most 2^29 ns, and a cursor stops at each one's start, so that it
  stays within the lanes however rare the detours are. The logarithm is a float's bits plus a small polynomial,
  within 0.00011. That changed every draw, and the digest's weights became 32-bit hashes.
- **Wiring** was a third of an irregular run. Edges now stay packed and the kernel reads them as they are.
  Rows that are alike are stored and checked once, and links are parsed only if the network changes. LZ4 takes
  0.07 bytes an event more than zstd on `ocean`, and 1.3 on FD4.
- **Asking for memory early** gave 0 to 25%, in nine alternating runs of nine variants on two machines. The best
  asks for the lists, for the slots that a row will post, and for those that the stage before posted, a few lines
  a row. Asking for all of those at a stage's start was no better.

## Wrong guesses

- **We expected 2x from the width alone,** and got 0.8 to 1.6x. AVX-512 had hardly beaten AVX2, which should have
  told us that vector operations were not the limit. A piece of work took 100 instructions and an edge 230, of
  which a third were vectors. The rest parsed heads, checked bounds and moved spilled registers.
- **We counted 48 instructions for a piece of work on paper.** The compiler keeps nothing in registers in a loop
  that has any call in it, however cold. The loop now leaves when it meets a detour.
- **Parking a tile at its cut,** to lend its memory to the next, was dropped unmeasured with the larger shards.
  Fresh slots then missed the cache, which is part of what asking early mends.
- **Comparing two empty lists** with `==` took 30% of a dense run with one slow rank, all of it in `memcmp`.

## Not built

| Design | Why not |
|---|---|
| Each instruction over all bundles of a level, as in a column store | It would cut a grid's instructions by about half again. But one width for 512 values costs bytes on real traces, irregular ranks align worse, and `ordered` could no longer find one lane cheaply |
| A send as an offset from its leg's start | A detour between two sends needs the pieces anyway |
| Differences from the recorded times, in place of times | Slack would have to be stored for every edge, where a cost takes no bits at all on `ocean` |

## What is left

In a whole run of `ocean` under jitter, before memory was asked for early, the profile was flat: edges 18%, noise 14%,
work and posts 9%, booking waits 7%. The hottest single instructions were loads of slots and of edges. On `hotspot` gathers take 19%, and adding up who caused each wait 8%.

## Bytes

An `ocean` tile has 2.47 bytes an event: 0.76 of program, 0.12 of inputs and 1.59 of detail. The target is 2.

| Design, at 65,536 ranks and 100 steps | Bytes an event | `why` from cold, on 4 cores |
|---|---|---|
| Keep all three parts | 2.47 | 0.7 to 0.8 s |
| Keep no detail, and make it again from the chunks when a question needs it | 0.88 | 11.9 s, and 6.2 to 6.6 s once the trace is sliced |

The second is what a server does when that part is lost, so we measured it by deleting those files. Runs were
as fast, but questions miss their own target by far, so the detail stays. Nearly all of it is the generator's
noise, for which chunks need 2.0 bytes. Storing a loop's wiring only once would save 0.16, and was not built.
