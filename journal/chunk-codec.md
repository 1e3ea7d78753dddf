# The chunk codec

## The problem

Chunks are the one thing that is uploaded, fsynced and kept three times. At 40 billion events every
byte an event is 120 GB on the cluster's disks. The target was at most 4 bytes an event without
loss, 100 million events a second out and 30 million in, with tens of thousands of writers open.
The first codec, varints under zstd, took 5.2 bytes an event on `ocean`.

What a call does repeats from loop to loop, and its times do not. Listing each shape once and giving
zstd the sequence of shapes leaves 0.06 to 0.26 bytes an event for everything but the times. So the
question is how to code the times.

## Options

`journal/paths/chunk-codecs` holds all of them. The generated traces have 256 ranks. "By shape" means
that the times of one shape are modelled together. Bytes an event, structure included:

| Codec | ocean | solver | hotspot | MITgcm, 12 | LAMMPS, 8 | HPCC, 4 |
|---|---|---|---|---|---|---|
| Varints and zstd | 5.17 | 3.60 | 4.77 | 3.92 | 4.23 | 3.69 |
| bitpacking, in order | 3.16 | 1.93 | 3.13 | 1.92 | 2.57 | 1.43 |
| bitpacking, by shape | 2.24 | 1.31 | 1.71 | 1.71 | 2.38 | 1.38 |
| pco level 4, in order | 2.18 | 1.44 | 1.71 | 1.46 | 1.65 | **0.82** |
| pco level 4, sorted by shape | 2.18 | 1.44 | 1.71 | 1.46 | 1.65 | **0.82** |
| Exponential Golomb, by shape | **2.05** | **1.23** | **1.51** | **1.21** | **1.48** | 0.94 |

Millions of events a second on `ocean`, one core of a busy EPYC machine, best of seven. Runs on that
machine differ by up to 2x.

| Codec | In | Out | Covers |
|---|---|---|---|
| Varints and zstd | 22 | 44 | A whole chunk, from and to columns |
| bitpacking, in order | 526 | 1,414 | Durations only |
| bitpacking, by shape | 143 | 299 | Durations only |
| pco, in order | 48 | 245 | Durations only |
| pco, sorted by shape | 32 | 156 | Durations only |
| Exponential Golomb | 41 | 138 | Everything: finding shapes, zstd and the hash going in; all columns and checks coming out |

## The choice

Exponential Golomb with a least value and an order for each shape. It is the smallest on five traces
of six, takes 150 lines, and fitting and writing it cost about 6 ns an event where pco alone costs
21, which would have missed the target for writing. Real durations have long tails. A fixed width
charges each outlier to the 127 values around it, which is why bitpacking is close on the generator's
bounded noise and 40 to 60% larger on real traces. A chunk is read once, by the build, so its tenfold
speed would not be felt. Tiles are read by every run, and do use bitpacking.

## Wrong guesses

- Sorting by shape was expected to help pco. It changed nothing: pco fits one distribution to the
  whole column, whatever its order. One pco chunk for each shape was not tried.
- The open chunk was first a log of variable-length records, about 6 bytes each, with each shape
  remembering its successor. Parsing the log again and looking up the shapes that have several
  successors (a compute block in a run of them) took a quarter of the writer's time. Columns of 32
  bits that are not stored while they are zero are as small, and a cursor into the chunk's own history
  foresees a whole loop. Together they took the writer from 30 to 41 million events a second.

## Shapes as columns

An irregular job has nearly as many shapes as events. Listed one by one, each repeats a region's key of nine bytes, zstd spends a match on
every field that recurs, and the reader branches on every varint. That was nearly a third of all the instructions before matching.

Version 3 lists the distinct calls and labels once, and has the rest as columns of byte planes under the same zstd. The sequence gives 0 for a shape's
first use, since rising indices are noise to a compressor. Decoding is in ns an event, the least of five runs on a busy machine.

| Trace | Bytes an event: listed | Columns | With the new sequence | Decoding: listed | Columns, with the new sequence |
|---|---|---|---|---|---|
| FD4 | 5.87 | 4.41 | 3.45 | 42 | 22 |
| `irregular` | 4.84 | 4.08 | 3.30 | 54 | 42 |
| Quantum ESPRESSO | 2.55 | 2.42 | 2.22 | 19 | 11 |
| GROMACS | 2.99 | 2.84 | 2.68 | 11 | 12 |
| CP2K | 2.05 | 2.04 | 2.04 | 7.1 | 7.6 |

LAMMPS, with 200 shapes a chunk, gained 1% of its size and no time. So chunks of up to 256 shapes keep version 2 and their bytes, and only an
irregular trace's unfinished import has to begin again after an upgrade.
