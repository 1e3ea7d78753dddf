# A faster build: match a loop once

**Problem.** The [first build](graph-build.md) did 2.7 million events a CPU second, and kept 3.4 bytes an
event of slices on disk until it ended. Levelling and contracting tiles then added about a quarter to its
work. The aim was 20 million on `ocean`, gains on irregular jobs, and 2 bytes an event on disk.

Unless said otherwise, figures are CPU time of `build_speed` on a machine with two to five runnable threads a core, with the
two sides of each comparison run at the same time. They differ by up to 40% from run to run.

## Designs

| Design | Measured | Verdict |
|---|---|---|
| Transpose, and match every window | `ocean`, 16,384 ranks: 2.7 M events/s. The profile is flat: no function has over 8% | Kept for windows that repeat nothing |
| Stream each shard through time, and swap boundary records | Not built. Its gain would be the cache, so `split` was built at 128 ranks, with no boundary at all, and at 16,384: 2.0 and 2.1 M events/s | No gain to be had, for four distributed rules |
| Stream all ranks forward, slicing when needed ([patch](paths/build-streaming.patch)) | `ocean`, 16,384 ranks, 200 steps: 8.1 M events/s and 7.0 GB, against 11.4 M and 2.1 GB with stored slices in memory | Lost |
| Transpose, and match a loop once | `ocean`: 16.5 M at 8,192 ranks and 300 steps, 11.9 M at 65,536 and 100 | Chosen |

Streaming forward needs no disk, but holds a decoded chunk for every rank: 0.3 MB each, or 20 GB at 65,536
ranks. Its windows also come in one order, so it cannot run stretches side by side. A decoder that can
stop inside a chunk would bring that down to the chunk's 16 kB and its tables. Answering while a job still
runs will want that.

## What is done once

- **Requests.** Where a rank has no request open, the same shapes open and close the same halves. The reader
  copies them from an earlier round, in runs that double. That more than halved its time on `ocean`.
- **Patterns.** A slice is a pattern and its times. A block of 8 windows stores each pattern once. Blocks also
  spare the cache 35 million entries for the hour.
- **Templates.** A window between two cuts is named by its patterns and the calls that it resumes. Its
  matching, levels, wiring and compression are kept, and the next window of that name only unpacks times,
  prices its edges and packs. A tile is always encoded through a template, so there is one encoder.

Times decide structure in a few places: ties, causes that come too late, and calls far over their cost. A
template checks for each and gives up, and the window is then matched in full. Patching such calls into
a template was not tried. One hidden wait changes levels in the whole window.

These are the CPU seconds of an embedded server's reading and building threads, against release 0.1.0, which
had no levelling or contracting to do:

| Trace | Million events | Windows from templates | 0.1.0 | Now |
|---|---|---|---|---|
| `ocean`, 65,536 ranks, 100 steps | 477 | all but 3 | 146 | 47 |
| `solver`, 16,384 ranks, 4 steps | | nine in ten | 32 | 10 |
| `hotspot`, 16,384 ranks, 32 steps | | about half | 17.5 | 15.6 |
| `coupled`, 16,384 ranks, 64 steps | 43 | none: it has no cuts | 13.8 | 20.4 |
| `split`, 16,384 ranks, 2 steps | 39 | none: it has no cuts | 12.2 | 19.4 |
| FD4 | 13 | none | 16.8 | 25.5 |

So loops between cuts build three times as fast, and other jobs take half as long again. Their profile is
flat. For `split` a fifth is the encoder, two fifths are matching and anchoring, and a seventh is reading and
slicing. FD4 spends a sixth in finding steps, and about as much in reading shapes that never repeat, once
in each pass. In memory, `ocean` ranged from 10 to 16.5 M events/s as the machine's load changed.

## Wrong guesses

- Cache misses on a partner's half were thought to dominate a matched window. They are about a seventh.
  Touching a shard's halves first, linking within a group while it is warm, and noting at the link what later
  stages need of the partner gave 10 to 15% together. Touching the partners first gave nothing.
- Slices' times were first packed to the bit, at 2.23 bytes an event. Whole bytes take 2.55, which is still
  under the tiles, and need no shifts. The gain was within the noise.

## Disk

An `ocean` tile has 2.61 bytes an event: wiring 0.15, the program's times 0.59, inputs 0.27, actions 0.07, and
1.55 for how pieces of work divide among their events. That last is the generator's noise, and chunks need
2.0 for the same times. So 2 bytes cannot be had while tiles hold every event's time. Reading compute blocks'
lengths from the chunks would give about 1.35. But a tile's 128 ranks then need 128 whole chunks, which is a
hundred times its events, and questions about all ranks would take seconds. It was not built.

Slices are freed in up to 256 bins as stretches pass them. The peak for 48 steps of `ocean` at 65,536 ranks was
1.16 times the tiles, where a block is a sixth of the trace. The price is that a stretch which starts again
after its server's death has the whole trace sliced again.
