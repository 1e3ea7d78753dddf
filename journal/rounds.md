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
partition. It does little for a solver, and costs much where I/O servers talk to everyone.
[Below](#a-fringe-of-rows) it is built on stored programs.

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
about half a millisecond for each of the 240 exchanges a step. Fewer partitions win only on the smaller
trace, where one beats any number over the slow network. The planner does not know the round trip, and so
loses a third there.

### A fringe of rows

We had put a fringe at 56% more work, taking it for a ring of whole shards. It need not be: `fringe` in
[paths/engine-designs](paths/engine-designs) runs stored programs row by row, in a bare kernel. A round is *k*
messages deep. In each, a partition runs its own rows and those that they depend on within the round. Every
partition ends with the clocks of a sequential run.

Time is virtual, since the machine was loaded: each partition has a core, and is charged the CPU time that it took, best of
three. A trip takes 0.05 ms, or 0.55 with 1 ms more a round trip. The engine runs under the same rules, with 2% jitter and
without encoding its frames. CPU times scattered by up to a factor of two between two runs; the counts are exact.

| `split`, milliseconds | 65,536 ranks, 2 steps: rounds | Work | No delay | 1 ms more | 8,192 ranks, 8 steps: rounds | Work | No delay | 1 ms more |
|---|---|---|---|---|---|---|---|---|
| The engine, 1 partition | | 1 | 1,224 | 1,030 | | 1 | 685 | 695 |
| 2 | | 1 | 629 | 577 | | 1 | 570 | 1,597 |
| 4 | | 1 | 272 | 552 | | 1 | 365 | 1,436 |
| 8 | | 1 | 146 | 398 | | 1 | 175 | 1,265 |
| The bare kernel, 1 partition | | 1 | 412 | 412 | | 1 | 397 | 397 |
| 2 | 668 | 1 | 470 | 677 | 3,251 | 1 | 343 | 1,459 |
| 4 | 668 | 1 | 232 | 561 | 3,251 | 1 | 277 | 1,755 |
| 8 | 668 | 1 | 99 | 431 | 3,251 | 1 | 226 | 1,806 |
| 8, fringe 2 deep | 334 | 1.10 | 83 | 249 | 1,626 | 1.04 | 142 | 952 |
| 8, 4 deep | 167 | 1.26 | 116 | 198 | 813 | 1.09 | 85 | 491 |
| 8, 8 deep | 84 | 1.38 | 95 | 136 | 407 | 1.20 | 75 | 277 |
| 8, 16 deep | 42 | 1.46 | 105 | **125** | 204 | 1.40 | 59 | 160 |
| 8, 32 deep | 21 | 1.53 | 149 | 158 | 102 | 1.79 | 58 | **108** |

A row is as deep as its deepest lane, so there are more rounds than exchanges.

**The fringe wins, and fewer partitions do not.** Two partitions make about as many trips in a row as eight. With each row
charged what it costs in the engine, a fringe 8 deep takes 270 ms on the larger trace, against the engine's 398, and one 32
deep takes 146 ms on the smaller, against 695 on one partition. And it matters more as the kernel gets faster: here the delay
makes the engine on eight partitions 2.7 times slower, where the target is 2. Real servers add fixed costs to both sides of that.

It is still not in the engine. Each partition would have to find its rows from its neighbours' wiring, in a pass over every edge
that the times above leave out, and `split`'s wiring never repeats. So the build would have to store fringes, for a fixed split of the
shards. The kernel would also need to run rows without booking them, and to take over a rank's clock and fractions.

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
