# Reading a trace, before anything is matched

**Problem.** A build reads every chunk twice, to survey and to slice, and three times if its steps must be found. With the
fit, that took 30 ns an event on `ocean` and 100 to 460 on real programs. The aim was 20 ns on all, receiving included.
It is missed everywhere: `ocean` takes 25 ns before receiving, and real programs 70 to 400.

The machine had three to five runnable threads a core, and one binary's time swung by half from run to run. So there are two measures.
Instructions are cachegrind's. Times are the least of 10 to 50 runs of each pass on one thread, in memory, with old and new in turn.
Real programs are six ranks of `benches/injections/undisturbed.py`. "Before" is 8d6db6b.

| Trace | Million events | Instructions an event | Finding steps, ns | Survey | Slice | Plan and fit | All |
|---|---|---|---|---|---|---|---|
| `ocean`, 256 ranks | 10.5 | 378 to 355 | | 10.1 to 9.3 | 15.5 to 13.5 | 4.0 to 2.3 | 30 to 25 |
| `split`, 256 ranks | 3.0 | 699 to 635 | | 18.0 to 14.7 | 36.7 to 24.9 | 14.0 to 10.6 | 69 to 50 |
| `hotspot`, 1,024 ranks | 9.8 | 612 to 567 | | 14.9 to 14.2 | 35.3 to 33.2 | 6.4 to 4.2 | 57 to 52 |
| `irregular`, 4,096 ranks | 2.9 | 3,182 to 2,546 | | 149 to 104 | 170 to 153 | 15 to 14 | 334 to 270 |
| OpenFOAM | 3.6 | 1,744 to 1,075 | 60.9 to 27.9 | 20.6 to 18.7 | 25.7 to 22.9 | 7.2 to 4.5 | 114 to 74 |
| Meep | 2.5 | 1,620 to 1,037 | 47.8 to 18.4 | 21.3 to 19.0 | 30.8 to 25.9 | 5.6 to 4.2 | 105 to 68 |
| CP2K | 2.6 | | 116 to 84 | 49 to 48 | 50 to 46 | 7.4 to 5.1 | 223 to 183 |
| Quantum ESPRESSO | 3.5 | 3,106 to 3,044 | 156 to 153 | 68 to 87 | 68 to 81 | 6.0 to 5.3 | 298 to **326** |

With the least of three runs, FD4 went from 460 to 389, LAMMPS (0.3 million events) from 524 to 370, and MITgcm (0.5 million) from 295 to 209.
ESPRESSO had the fewest runs, and other comparisons had it faster, so its loss may be noise.
The finder, the samples, the fit and the slices' bytes were checked to leave the tiles, plan and report of 13 real and 7 generated traces as they were.

## What was changed

| Change | Its own gain |
|---|---|
| The finder looks up a call's seven marks once for each *context* in a span of 4,096 calls, and skims frequent marks | The first pass takes less than half on OpenFOAM and Meep, and as long as before on ESPRESSO |
| [Shapes as columns](chunk-codec.md#shapes-as-columns) in chunks that have many | Decoding FD4 takes half the time, in each of three passes |
| A slice orders its lengths by kind only if its pattern recurs, packs them 128 at a time, and has its sides as columns | Slicing, together with the next row: a tenth to a third. Slices grow from 2.26 to 2.38 bytes an event on `ocean`, and from 2.65 to 3.41 on `split` |
| Samples find their close through an index, and partners through a filter that grows with them and a search by interpolation | Not measured alone. The two had 5 to 10% of the profile where ranks are few, and have about half of that |
| The fit keeps its causes in one list, shares the steps of its two starts, and tries eager limits side by side | A quarter to two fifths of planning and fitting, with the sorting of samples by key |
| A server takes no huge pages until it has held 128 MiB | Importing MITgcm: 0.11 to 0.21 s in the kernel, against 0.09 to 1.3 s, in four runs each |

**Skimming.** A mark's count, first place and last place decide where steps are cut, and stay exact. Its scatter only ranks the
loops. So for a mark that has come 512 times, one span in 16 is measured, and the others are scaled from it if their mean period is within
a quarter of it, in calls and in work. A stall makes its span unlike, and so is measured.

**Huge pages.** In a virtual machine, a fresh huge page may first have to be backed by the host. Each of some thirty threads touched
several, which was over half of the profile of a small import. Never taking any costs a tenth to a quarter more user time on
large traces, so they come late instead. Where the host has the pages at hand, the delay gains nothing.

## What lost

| Design | Measured | Why |
|---|---|---|
| All lengths in the order of the calls | `ocean`'s slices took 3.34 bytes an event | Slices are the disk's peak, and cross the network |
| Forgetting marks only at the end of a span | Simpler, but NWChem got 28 steps for 29 | Which marks survive decides among loops that are all wrong there. A span now ends early when the table is full |
| [Two Golomb codes for each load](paths/chunk-two-codes.patch) | 10 instructions fewer a code, and 0.2 ns of 3.9 | Each code waits for the length of the one before |
| Labelling steps with one hash, and its state in registers | 60 instructions an event became about 50 | Kept, but following requests is most of it |

## The roof, and what is left

Decoding takes 3.3 to 4.5 ns an event in a regular program, so two or three passes take 8 to 12, and one pass over calls and halves should
take about 3. Beyond decoding, `ocean` still makes about fifteen short passes of 4 to 20 instructions each, and none has a twentieth of the time.
An irregular trace pays about 400 instructions for each shape in each pass, to give it routes, counters and deeds. A small trace pays 20 to 150 ms
for the fit, whose sample has 65,000 events whatever the trace's size. A smaller one would change the costs.

These were not built, and so have no figures:

- **A chunk's work on arrival.** The survey's sampling depends on the trace's size, found steps and clocks on its end, and a rank's chunks come in any order.
- **Seek marks, and times in two streams.** The second would halve the wait for each code's length, but gives every chunk new bytes, so no unfinished import would go on after an upgrade.
- **Cheaper receiving.** An embedded server hashes a chunk once as it comes (0.7 ns a byte) and again in each pass.

**Wrong guess.** The finder was taken to be bound by mispredicted guesses at the next mark. It was bound by instructions: 45 for each of seven
additions a call. Only doing fewer of them helped, and so programs whose long runs of calls seldom recur gained nothing.
