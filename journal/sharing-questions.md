# Sharing a question's work among servers

**The problem.** On 300 one-core machines, with the hour of each pattern:

| | `ocean` | `solver` | `split` |
|---|---|---|---|
| The first `why` about a what-if, s | 0.35 to 0.58 | 0.7 to 1.1 | 1.1 to 3.1 |
| The recording's first `why`, s | 7.3 | 16.1 | 18.9 |

The first ran on one core. The second moved 11 GB of tiles and 22 GB of cells for `ocean`. And each server sent all paths' flights for the first `diagnose`, which predicted 45 to 90 s.

**The question for 48 real machines,** each with its share of the hour: do the table's shares still move tiles, what do owners of flights cost, and do holders that follow a step's legs gain more than their round trips?
One machine cannot say, since its bytes are nearly free. Those figures below are single tries unless they give a range. The old binary did not run on these machines, so only bytes compare exactly.

## The recording's table

| Change | What it did |
|---|---|
| A second holder gets a share only once it has said that it has its copies (`query/copies.rs`), and a cohort stays with the server that has its cells | Tiles fetched for `ocean`: 37 MB a server before, and 8 after |
| Cells go straight to a server to which a connection is open, as it is after a build | 73 MB a server before, and 38 after |
| The medians are packed once for all shares | Not measured apart |

The first `why` then took 3.9 s on `ocean` and `solver`. Of `ocean`'s, 0.5 s were the census, 1.2 the medians, 1.4 fetching and summing cells, and 0.2 the delays.

**`split` still took 16.1 s, and our guess had been wrong.** We had blamed second holders. But 11.4 s were the census of the first epoch, which fetched 10.8 GB: without cuts, each of its parts read a few shards in the windows of 15 holders.
The epoch is now also divided after 16 million events without a cut. That follows from the plan alone, so the table is the same on any cluster.
On five local servers the parts then lay with their holders. It has not run on real machines.

## Flights

Each server keeps its lists of paths, one for each shard. A shard's owner fetches and merges them, and the second pass fetches the limits from the owners (`blame/src/flights/owners.rs`). A lost list is made again from the tiles.

| Seconds | First pass | Owners | Second pass | Replays | `diagnose` |
|---|---|---|---|---|---|
| `ocean` | 4.2 | 0.8 | 3.7 | 2.1 | 11.2 |
| `solver` | 3.2 | 0.5 | 3.0 | 3.7 | 10.4 |

A server sent 22 MB of lists. At most one server for each shard is an owner, so among 300 each of 128 takes in about 50 MB.

Both patterns have a sound network, yet every shard had a second pass. A path was suspected if its longest flight and its longest call each passed their limits, and those were different calls.
A held call has outlasted its *last* flight, so the first pass now keeps the longest of those. That is exact, and a shard without one is not read again.

| Not built | Why |
|---|---|
| Owners send their sums to the server that was asked | It would have to send all limits to every team |
| Owners of ranges of ranks | Such a range crosses a dozen shards, so a lost list would cost that many times the tiles |
| Starting over when a list is lost | A full cache could make that endless |

## The first `why` about a what-if

A profile had no large part but the simulation of the step itself. These are CPU seconds of one core, for 65,536 ranks, with both binaries in turn on a machine with two runnable threads a core. They are good to about a fifth, and all answers were the same.

| Before, after | Jitter on a node | Jitter everywhere | Slower halos | Slower compute |
|---|---|---|---|---|
| `ocean` | 0.11, 0.09 | 0.14, 0.13 | 0.13, 0.13 | 0.13, 0.15 |
| `solver` | 0.65, 0.52 | 0.85, 0.77 | 0.85, 0.60 | 1.11, 0.92 |
| `split` | 1.09, 1.15 | 1.81, 1.58 | 1.93, 1.44 | 2.30, 2.02 |

| Change | Its part of a profile, in ms |
|---|---|
| Finding an event reads only the tiles whose programs have its region | `solver`: 129 after slower halos before, and under 10 under jitter after |
| Waits are noted and compared a bundle at a time | `split`: 485 to 370. `ocean`: 37 to 24 |
| A path keeps the windows that it passes on its way | `split` spent 200 on simulating them twice |
| A path goes straight to an arrival's post, and takes noise from the shard that it has timed | Not measured apart |

**Legs.** A step with many cuts has its legs followed by the holders of their windows. On six local servers the busiest did a third of the work.
On the real machines, a step of `solver` with 65 legs still took 0.85 to 1.9 s, so **no gain showed there.** Until copies were made, one holder had 59 of the legs. After that five servers shared them, but took 20 to 50 ms a leg, where one with its own tiles took 17 to 30.
By the code, a share spanned rows with different second holders, and under noise each leg fetched a checkpoint. Both are mended, and that has not run on real machines.

There, `why` about six what-ifs of `ocean` took 0.16 to 0.24 s, and about slower compute on `split` 1.9 s.

### What stands in the way

- `ocean`'s window has two steps, and is simulated four times: with and without the stall, and both again for each wait's lateness. That is 0.06 of its 0.09 s. Ending the wave at a cut *inside* the window would spare most of the last two, but changes what it cost other ranks under noise.
- `split` has no cuts, so only the holder of whole windows can simulate it. Its programs take about 2 bytes an event, so moving them costs over 20 times as much as simulating them.
- Reading the sums that an answer cites takes 0.4 s of `solver`'s and `split`'s after slower compute, on one server. The holders of single shards could share that, if histograms travelled.
- A server that has not answered about a trace first fetches its table. That was 8.5 MB, and a third of a healthy step's 0.14 to 0.43 s.
- `stalls`, `waits` and `diagnose` about a what-if still make a table of their own.

## Real programs

`diagnose`, `stalls`, the list of all steps and the survey of `advise` now store their answers beside the table (`query/stored.rs`). `import` prints a diagnosis, so later commands find it.
On FD4, with 13 million events, the second `diagnose` in an embedded home took 0.04 s, where it had taken as long as the first.
The first `nodes` needs each trace's diagnosis, so it is quick only where that has been stored. It was not timed over 14 traces.

**The first still takes 34 CPU seconds,** and the aim was half a second in all. By its profile it replays the run about 80 times:

| CPU seconds | For |
|---|---|
| 11.7 | Rewriting programs for mends. By the sampled addresses, about half of that finds each rank's cuts in each step |
| 5.5 | The kernel |
| 4.3 | Reading tiles and decoding their wiring |
| 3.6 | Turning clauses into cuts |
| 1.9 | Adding up steps for `--balance` |

A denser index of the cuts' phases showed no gain, and was taken out. The kernel alone is a third of what 32 cores do in half a second, so the aim needs fewer replays, and cuts that the kernel applies in lanes.
