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
| Stream all ranks forward, slicing when needed ([measured again below](#designs-that-lost)) | `ocean`, 16,384 ranks, 200 steps: 8.1 M events/s and 7.0 GB, against 11.4 M and 2.1 GB with stored slices in memory | Lost |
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

## The general path

**Problem.** Jobs without a loop between cuts built more slowly than in 0.1.0, and two shapes were quadratic.

The machine had about three runnable threads a core, and one binary's time swung twofold from minute to minute. So
each comparison ran its sides at once on one CPU, and small changes were judged by cachegrind's count of instructions.
Every change but those under [Cliffs](#cliffs) was checked to give the same tiles, byte for byte.

This is all the CPU time of an embedded server, from the first chunk on, in M events a second. Each figure is one run.
"After" is within a few commits of `1a2d30c`, built without link-time optimisation, and includes other work of the same time, such as
larger shards and a new layout of tiles.

| Trace | Million events | 0.1.0 | Before (`f667f9f`) | After |
|---|---|---|---|---|
| `ocean`, 16,384 ranks, 100 steps | 119 | 3.37 | 7.88 | 8.94 |
| `solver`, 4 steps | 92 | 2.72 | 5.95 | 6.50 |
| `hotspot`, 32 steps | 41 | 1.80 | 1.89 | 2.13 |
| `split`, 2 steps | 39 | 2.01 | 1.71 | 2.13 |
| `coupled`, 64 steps | 43 | 1.81 | 1.69 | 2.10 |
| FD4 | 13 | 0.69 | 0.48 | 0.67 |

With each side on a CPU of its own, also busy, `split` gave 3.03, 1.71 and 2.91, `hotspot` 2.13, 2.08 and 2.09, and
FD4 0.85, 0.45 and 0.83. So the loss against 0.1.0 is about gone, and the aim of 20 million is far off. When the machine
was less busy, the starting code did 12.8 on that `ocean`.

### Where it goes

An event is hashed when it arrives, and read, hashed and decoded in the survey and again in slicing. Steps that must be
found add a survey. Its times are packed into a slice, unpacked, and packed into a tile, which is hashed. A matched window
then makes about 25 passes over its calls, halves or entries, at 20 to 180 instructions an event each. That is about
2,500 in all for `split`, against about 600 for a window of `ocean` from a template, reading included. No source file has
over 10% of the time. On a busy machine memory binds as well: a matched window holds 90 bytes an event in its tracks.

| Change | Gain |
|---|---|
| Linking notes the partner's start on both halves, and prefetches 48 look-ups at a time. The usual wait is priced from a table | `split`, 7 to 13% |
| The fit's partners are found while slicing, and not in a third reading | FD4 and an irregular mesh, 10%; 3 to 6% on small recordings |
| Shapes are parsed by hand into reused memory, and the marks of steps are hashed once a shape | FD4, 11% |
| The step finder keeps a mark that has come only once in 16 bytes | FD4, 15% |
| Chunks are read on the thread that decodes them | 200,000 ranks, 21%; `split`, nothing |
| Tracks note where their rows begin, and items compare as one word | `split`, 6% of the instructions |
| Slices' times are packed kind by kind, to the bit, and a template visits only posts and waits | 2.28 bytes an event for 2.56; 8% of the instructions, and no time |

### Designs that lost

| Design | Against the chosen one | Why |
|---|---|---|
| [Stream forward with no stored slices](paths/build-streaming.patch), in memory at 8,192 ranks | `ocean`: 115 ns an event and 3,458 MiB, against 80 and 991. `split`: 427 and 3,628 MiB, against 348 and 683 | Every rank holds a decoded chunk, which is cold when its turn comes. The fit's partners need their own pass again |
| The same with chunks of 1,024 events, as a decoder that stops inside a chunk would give it | `ocean`: 111 ns and 1,650 MiB, against 100 and 1,049 | Even its best case loses, and it cannot run stretches side by side |
| [Keep each rank's memory between windows](paths/build-kept-tracks.patch) | `split`: 2% faster with 20% more memory; 13% faster where freed memory goes back at once | Those servers are the ones that lack memory |

The chosen design's memory in that table includes all its slices, which a server keeps on disk.

Windows that end at each rank's own turn of a loop would give `split` and `coupled` templates too. They were not built. A hidden
wait may then have its cause in a later window, so the graph would depend on where windows end. [Lulls](lulls.md) later gave `split` its templates.

**Wrong guesses.** Cache misses on partners were again taken for the main cost, and removing them gave a tenth. Loops that
looked like 30 instructions a call were 60. Packing by kind reads a whole group at once, which slowed `hotspot`, whose
groups are scattered over the shards, by 15% until those were unpacked only once.

### Cliffs

- **One wait for a whole job's requests.** Every window carried all that were open, so tiles took 47 bytes an event at 10 million
  events. A far wait now drops the edges that a later message on the channel covers, and tiles take 2.9. Messages with a tag
  each cover nothing. They only get larger windows, up to the limit of memory, and are quadratic beyond that.
- **Point-to-point all-to-all.** A step's messages stayed open across six windows. A window now has at least as many calls as the
  ranks' largest waits close together.

This is the CPU time and the peak memory of the whole `import` or `generate`, on four busy CPUs. The shapes are those of
`benches/growth.py`.

| Shape | Small | Ten times that | Growth of time |
|---|---|---|---|
| `isends` | 2.4 s, 464 MiB | 21.1 s, 971 MiB | 8.8x, and 20x before |
| `alltoall` | 1.5 s, 345 MiB | 17.6 s, 1,077 MiB | 11.7x, and 18.5x before |
| `communicators` | 2.0 s, 305 MiB | 16.0 s, 701 MiB | 8.0x |
| `pipeline` | 2.0 s, 294 MiB | 13.2 s, 884 MiB | 6.6x |
| `short_steps` | 0.9 s, 288 MiB | 5.7 s, 436 MiB | 6.3x |
| `million` | 8.0 s, 512 MiB | 83.7 s, 2,786 MiB | 10.5x |
| `wide_ring` | 7.7 s, 660 MiB | 84.1 s, 2,777 MiB | 10.9x |

A rank of `wide_ring` still costs 84 us. A fifth of that is the generator, and two fifths are the server's threads for
uploading, sealing and moving slices.

### Memory

Two servers with `--memory 1GiB` and one thread each built short traces of 65,536 ranks. They peaked at 841 MiB for `ocean`
(979 before), 874 for `split` and 920 for `coupled`. One server built 1,500 steps of `ocean` at 4,096 ranks in 277 MiB, and its
disk peaked at 2.74 bytes an event, of which the finished tiles are 2.73. The whole hour was not built.
