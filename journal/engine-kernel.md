# The kernel: 216 instructions an event

This kernel has been replaced by [the contracted engine](contracted-engine.md).

**Problem.** 100 times LogGOPSim's rate at 65,536 ranks is 35 million events a second on one core, with
decoding, noise, the digest and the totals of waiting included. That is about 100 cycles an event.

Times here are CPU time of the engine alone, with 2% jitter, on shared machines whose speed varied by a
factor of two. Versions were therefore run side by side, and callgrind's count of instructions was the
steady measure. Current figures are in docs/performance.md.

## A digest that is linear in time

The plan was a sum of hash(rank, event, duration). But a collective at a cut starts in one segment and
ends in the next, which different servers simulate at the same time, and a hash needs the whole
duration. The digest is instead a sum of weight(rank, event) * duration, modulo 2^128. An event can then
be added in pieces. Lanes can share the weight, and also the product wherever they agree. We give up
nothing that we need: weights are odd, so no change to one duration can cancel. The hash of durations
was not built.

## Noise in cells

A Poisson process has no memory, so time is divided into cells of about 32 detours, and each is drawn
from (key, cell, counter) alone. A rank can then find its place at any time in about 16 draws. No
checkpoint holds noise, and a long wait costs no more than a short one. One stream for each segment, the
other option, would have put its state into every checkpoint. The logarithm is a table of 257 integers
with interpolation, where a floating-point log-normal draw had cost 58 ns in a prototype.

## Two loops

| Version | Instructions an event, `ocean` | `solver` | `split` |
|---|---|---|---|
| One general loop | 305 | | |
| `sprint` for entries that wait for nothing, and `step` for the rest | 251-259 | 302 | 339 |
| Detours inside `sprint`; listeners told after a rank stops; waits of one kind booked directly | 216 | 271 | 321 |

`sprint` adds up one elapsed time for all lanes, since they differ only where a detour or a wait falls.
Eight seeds cost 2.7 to 3.6 times one when every detour left the loop, and 2.7 to 2.8 times now that one
seed is faster too. Two seeds used to cost as much as eight, because the unused lanes drew noise.

## The cache

A tile is decoded only when those before it can do no more, so most of its work is done while it is in
the cache. That fails when all ranks wait for an allreduce in mid-window. A woken rank then reads a few
bytes from each of eight columns of a cold tile. The kernel now asks for those lines three ranks ahead,
which is its only `unsafe`. With that and the last row above, side by side, best of seven:

| M events/s | `ocean` | `solver` | `split` | `coupled` | `hotspot` |
|---|---|---|---|---|---|
| Ranks | 65,536 | 16,384 | 16,384 | 65,536 | 65,536 |
| Before | 37.2 | 16.7 | 26.2 | 17.7 | 24.0 |
| After | 44.4 | 24.6 | 30.1 | 22.3 | 25.2 |

Running the woken ranks in ascending order then gave `coupled` 11-16% more in each of six pairs of runs,
and left the others within their scatter.

## What did not help

| Idea | Result |
|---|---|
| AVX-512 for the whole engine (`target-cpu=x86-64-v4`) | 36.4 against 34.5 M/s for one seed, and 7.6 against 8.8 for eight: within the scatter. Lanes spend their time on noise, which is drawn lane by lane. No dispatch was built |
| [Running the lowest tile first](paths/engine-lowest-tile-first.patch), to find it still warm | `coupled` 23.3 against 18.9, but `hotspot` 14.7 against 25.0 and `solver` 15.5 against 19.7 |
| Also prefetching the slots that a rank will read, and the lists of listeners | No gain in two sets of runs, though the profile pointed at those loads |
| Prefetching in a freshly decoded tile too, or within `sprint` | No gain on `ocean` or `solver` in three sets of runs |
| Drawing the gap to the next detour one detour early | Kept, but 40.4 against 40.6 M/s is no gain that we could measure |
| Keeping a shard's structure from window to window | Not built. We had guessed a quarter of the time from its share of instructions. Decompressing, widening and checking are 7% of the time, and only traces whose windows repeat would gain |

What is left for `ocean`: waits and listeners 31%, `sprint` 20%, noise 9%, fresh pages from the system
6%, and the rest in decoding and setting up tiles, with no part over 3%.
