# Rounds: segments in flight, and what to do without cuts

**Problem.** A step of `solver` is 60 to 200 iterations of a halo and an allreduce. Across partitions each
takes three one-way trips, for microseconds of simulated work. Trips, not events, then set the time.

Counts come from `segments`, `rounds` and `chain` in [paths/synchronisation](paths/synchronisation),
where a round is one trip. Every replay gave the engine's digest.

## One segment in flight against many

Rounds for 1,024 ranks on 8 partitions:

| Trace | Segments | 1 in flight | 4 | 16 | 64 |
|---|---|---|---|---|---|
| `ocean`, 64 steps, jitter | 16 | 385 | 97 | 25 | 25 |
| `solver`, 20 steps, no noise | 131 | 8,241 | 2,085 | 568 | 190 |
| `solver`, 20 steps, jitter | 4 | 8,241 | 2,403 | 2,403 | 2,403 |

The same on four one-thread servers over loopback, with 512 ranks and `--partitions 4`. Seconds from
submit to answer, three runs each, under a load of about 50 on 32 cores. One segment in flight is
[a patch](paths/engine-one-segment-in-flight.patch), and the delay is `RIPPLECAST_TEST_DELAY_US=500`.

| Trace | In flight | No delay | 1 ms more a round trip | Frames, no delay |
|---|---|---|---|---|
| `ocean`, 400 steps, jitter | 1 | 2.62, 5.02, 2.46 | 2.51, 2.63, 2.48 | 11,553 |
| | up to 64 | 0.38, 0.40, 0.43 | 0.37, 0.43, 0.42 | 2,085 |
| `solver`, 10 steps, `--slow-comm` | 1 | 2.57, 1.85, 1.76 | 3.97, 3.77, 3.69 | 17,866 |
| | up to 64 | 0.69, 0.65, 0.58 | 0.67, 0.55, 0.64 | 1,572 |
| `solver`, 10 steps, jitter | 1 | 1.63, 1.80, 1.63 | 3.71, 3.95, 3.66 | 18,010 |
| | up to 64 | 1.08, 0.87, 0.82 | 2.47, 2.40, 2.45 | 13,357 |

With many segments the delay cannot be seen. The first row's times without delay are as long as those
with it, which we put down to the machine's load: each trip there also waits for a core. An earlier set
under a load of 110 scattered by a factor of up to 3, and took 1.7 s or more in every cell.

The last row is the weak case. Noise must not restart more often than every 50 ms of recorded time,
which is five steps of `solver`, so a short trace has only a few segments.

## Without cuts

Three ways were built, with cuts ignored. 4,096 ranks; rounds, then frames.

- **Fewer partitions.**
- **A fringe:** each partition also simulates the ranks within *k* messages of its own, so it can go
  *k* exchanges further before it needs a frame.
- **Direct collectives:** every partition gathers the others' latest entries itself, in one trip, instead
  of asking one partition for the result.

| Design | Work, `split` and `solver` | `split`, 1 step | `solver`, 1 step | `coupled`, 16 steps (work) |
|---|---|---|---|---|
| 16 partitions | 1 | 241; 10,544 | 548; 13,150 | 99; 2,553 |
| **8** | 1 | 241; 4,792 | 548; 5,846 | 99; 1,408 |
| 4 | 1 | 121; 720 | 548; 2,373 | 99; 591 |
| 2 | 1 | 121; 240 | 367; 368 | 82; 84 |
| 8, fringe 1 | 1.16 | 121; 3,820 | 366; 7,286 | 62; 865 (1.79) |
| 8, fringe 2 | 1.32 | 61; 1,920 | 365; 7,283 | 59; 887 (2.69) |
| 8, fringe 4 | 1.66 | 31; 960 | 365; 7,283 | 43; 795 (3.41) |
| 8, fringe 8 | 2.42 | 16; 480 | 365; 7,283 | 43; 774 (4.47) |
| 8, direct | 1 | 241; 4,792 | 366; 13,852 | 78; 2,787 |
| 16, direct | 1 | 241; 10,544 | 366; 51,732 | 78; 7,055 |
| 8, direct and fringe 1 | 1.16 | 121; 3,820 | 184; 10,224 | 41; 1,762 (1.79) |

Fewer partitions save few rounds, which we had not expected: even two need one for each exchange across
their border. What they save is frames, and they put more work into each round. That is the way that we
kept: the planner gives a server at least 2,048 ranks, and lets spare servers take other segments.

Direct collectives save a third of `solver`'s rounds, but their frames grow with the square of the
partitions, and already quadruple at 16.

The fringe is the real remedy for `split`: an eighth of the rounds for 66% more work at 512 ranks a
partition, and less with larger ones. It is not in the engine. Tiles are wired shard to shard when the
graph is built, so the thinnest fringe there would be a ring of whole shards, and it does little for a
solver and costs much where I/O servers talk to everyone. It is the next thing to try if traces without
cuts matter on a slow network.

### Again, with the contracted engine

`split` with no cuts and jitter, on eight one-thread servers of a quiet machine. Seconds, before the AVX2
kernel; the planner's are medians of three, the others single runs.

| Ranks, steps | Round trip | 1 partition | 2 | 4 | 8 | 16 | The planner's |
|---|---|---|---|---|---|---|---|
| 65,536, 2 | Loopback | 4.38 | 2.44 | 1.46 | 1.06 | 1.34 | 0.97 |
| | 1 ms more | 4.20 | 2.49 | 1.99 | 1.28 | 1.42 | 1.16 |
| 8,192, 8 | Loopback | 2.02 | 2.02 | 1.65 | 1.20 | 1.06 | 1.52 |
| | 1 ms more | 1.93 | 3.08 | 2.61 | 2.42 | 2.28 | 2.63 |

With AVX2 the first trace took 0.61 s, 0.83 s with the delay, and 2.22 s on one server. The delay adds
about half a millisecond for each of the 240 exchanges a step. A fringe four messages deep would save
seven eighths of that, 0.19 s, by the counts above. But the thinnest fringe that tiles allow is a ring of
whole shards, and around a square of 64 shards that is 36 more: 56% more work, or about 0.3 s. That is
an estimate; it was not built. Fewer partitions win only on the smaller trace, where one beats any
number over the slow network. The planner does not know the round trip, and so loses a third there.

## How often to send

A partition looks at the network after a budget of entries. We replayed `coupled` (65,536 ranks, no cuts,
32 partitions) in virtual time, with a core for each partition and no latency. It took 250-289 ms with
a budget of 100,000, 207-243 ms with 20,000, and 203-249 ms with 4,000, where the work itself grew by a
fifth. `ocean` gained nothing. So the budget is 25,000 when a partition has only one segment.

## A serial chain

A token visits each of 65,536 ranks in turn, with 1 us of compute at each. Microseconds a hop, three runs.

| Order of visits | Where | 1 partition | 8 partitions | Hops between partitions |
|---|---|---|---|---|
| By rank, 8 laps | In one process, CPU time | 0.19, 0.19, 0.19 | 0.19, 0.20, 0.20 | 63 |
| | Eight servers, submit to answer | 1.6, 0.9, 0.6 | 1.4, 1.0, 1.1 | 63 |
| Shuffled anew each lap, 8 laps | In one process, CPU time | 2.8, 2.1, 2.9 | 3.1, 2.5, 2.2 | 84% |
| Shuffled, 4 laps | Eight servers, submit to answer | 4.6, 2.9, 3.1 | 143, 146, 159 | 83% |

In rank order the shards keep the chain local. When the order never
repeats no split can, and each hop between servers costs a trip of about 170 us on the loaded
machine. The planner, going by the number of ranks alone, chose four partitions for that trace: 106 to
121 us a hop, or 35 times slower than one partition.
