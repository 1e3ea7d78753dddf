# Jumps of clocks, as the least change that keeps causality

**Problem.** Jumps were guessed from steps in the difference of two clocks. A jump that was missed left calls that end before their causes in every later step. Each was moved, and
the compute after it shortened: in a ring, one jump of 5 ms became a finding of 760 ms. The same guess found 18 jumps in a pipeline that had none (seed 130001921).

## The design

1. **Who jumped** (`clock/least_change.rs`). Each node has an offset at every sampled moment. It may drift by 500 ppm for free, and any further change costs its size. Messages and collectives bound the offsets,
   and a clock cannot have gained more than its longest silence. The cheapest offsets have no jump unless one is needed.
2. **The solver** (`clock/tension.rs`). That is the dual of a circulation of least cost. Bounds are added in causal order, and a broken one starts two searches, to raise what follows and to lower what precedes. The first to finish is used.
3. **By how much** (`clock/ties.rs`). Causality gives the jump less the slack that it used up. Messages that were waited for, and exits from collectives, have no slack and give the rest.
   Where their step breaks no order and no slower network explains it, it goes into the search as further bounds.
4. **Where** (`clock/dial.rs`). At the moment at which every rank of the node has a span that is longer by that much than its like.
5. **In a long trace** (`clock/closer.rs`), the ranks around a jump are sampled again.
6. **What is left** (`clock/possible.rs`). A whole node's stall that no other node's calls confirm gets both readings.

`window/repair.rs` is unchanged. With the jumps gone, what it moves is microseconds.

## Measured

The judge's programs of 2 or more nodes and up to 100 ranks, with offsets of up to 1 s and 50 ppm of drift. One node's clock is set forward by 2, 20 or 300 ms at a random event. A length is wrong if it is off by 0.1 ms and 500 ppm.
Nothing had been adjusted to seeds 138000000..138000399. A fault of the measuring program lost a few of them, and 286 ran under both.

| Of 286 programs | Before | After |
|---|---|---|
| A jump is found | 218 | 259 |
| No length is wrong | 178 | 226 |
| No rank has over two wrong lengths | 241 | 285 |
| A rank's errors add up to over twice the jump | 22 | 1 |
| Without the jump, one is found | 0 | 0 |

Two programs of that block, and two of 135000000..135000399, still break one of those bounds: 138000306 (three lengths, 0.5 ms in all), 138000159 (5.5 ms for a jump of 2), 135000045 (four lengths, 5.2 ms for 2) and 135000056 (three, 36 ms for 300). They are mended [below](#one-event-and-all-of-the-jump).
Jumps back were tried only on two ranks.

In 400 programs under offsets or drift alone (those of 133000000..133001599), `stalls` and `why` were right in 399 before and after.

On 4,096 generated ranks on 2,048 nodes, in a test build on a busy machine:

| Trace | No jump | One of 20 ms | 683 of 20 ms, each at its own time |
|---|---|---|---|
| Solver, 12.8 million events, 24.165 ms | 24.175 ms; built in 3.8 s | 24.173 ms; 9.0 s | 24.175 ms; 64 s |
| Ocean, 11.8 million events, 16,874.2 ms | 16,873.9 ms; 7.0 s | 16,873.5 ms; 15 s | 16,880.2 ms; 186 s. The report says that calls stay up to 18 ms early |

With true clocks both build in about 1 s. A search without jumps looks at 24 to 27 million arcs. The time that it adds was not measured apart from the fit's.

## What each part gained, and what failed

| Tried | Result |
|---|---|
| A linear program over all events | Right on three small traces, but 605 ms for 600, since it stops at the least jump. Not built: it needs a general solver, and has no drift |
| The search, after a fit without jumps has failed | The same answers, but the failing fit took up to 19 s in a small program. The search now comes first |
| One sample only | In the ocean above, it proved 1.4 ms of the 20, and the fit followed the rest with 1,018 ppm. The run was 11 ms too long. The second sample gives 19,999,977 ns |
| A budget of 2^27 arcs | 683 jumps need 460 million, so none was found. It is 2^30 |
| Any step of one link that another link takes back is a jump | 2 of 185 programs with a slow spell of the network got false jumps, and seed 132000118 did too. With the rule that a link has only that step, 0 of 150 fresh ones do |
| A receive of over 20 us has waited | Copying 100 kB takes 38 us, which made the false jumps of 130001921. It must now outlast the copy |
| Jumps for a single call that ends too early | They moved a whole clock for one bad timestamp. One such call is now only shifted |

## A jump during a stall

A tester (a model) set a clock forward at a random time, and not at a random event, so many jumps fell into the wait for a stall. That wait is longer than its like by far more than the jump, so it fitted worst.
The jump came out of a compute block, or of two clocks the other was taken to have gone back. A run of 341 ms then took 360, with a false imbalance of 158 ms. 0.6.0 had those right.

The jobs were simulated: eight patterns on 2 to 16 nodes, most with a stall, half with a slow link, each with one jump of 2, 20 or 300 ms, with and without offsets and drift. These 300 were run only after both changes.

| | No length is off by 0.1 ms | Some rank has over two that are | A rank's errors add up to over 1.1 jumps |
|---|---|---|---|
| 0.6.0 | 207 | 48 | 36 |
| The design above | 226 | 7 | 4 |
| A jump back that no event is shorter for comes last | 233 | 2 | 3 |
| And a span that is too long in any case misses a jump by at most about half | 243 | 2 | 1 |

Of 520 others, 20 are still worse than in 0.6.0, each by under 10 ms. Most have only non-blocking collectives, whose slack hides a part of the jump.

## One event, and all of the jump

The judge sets a clock forward by ten times the run's length. In 16 of 3,500 programs, `stalls` then named the node that had jumped. Comparing each event's length with the truth showed two causes, and the four programs above two more.

| Cause | Example | Change |
|---|---|---|
| The jump came evenly off all that lay between two sampled times. So the other events there shrank to nothing, and the one that held it got their time | 140000666: 3.1 ms moved from one block to the next | Every event of a short trace is listed (`clock/listing.rs`), and in a long one those of the ranks that jumped, around that time. The jump comes out of one |
| Without ties, only the least size was taken out. The node's slack stayed, as a stall that nobody waited for | 140000362: 2.0 ms on four ranks | The size is the events' excess over their like, by work where any rank worked. If that breaks causality, the next round amends the same jump |
| Ties were held to a quarter of their step. Flights of 1.5 ms each way cannot both be under 0.5 ms, so the search invented jumps to make them | 138000159: six jumps for one | A tie is first moved as close as costs nothing, and is held there |
| The search gave a part of a large jump to the next clock of a pipeline, which stayed once ties had measured the whole | 138000005: 6 ms | The first round leaves out jumps of under an eighth of its largest |

Of the 119 programs of 138000000..138000199 with 2 or more nodes and up to 40 ranks, no length was wrong by 50 us and 500 ppm in 91 before. The first two changes made that 104, and the last two 105. These seeds were looked at.
The first two also mend all 16 of the judge's. In 135000045, a jump of 2 ms is still taken for 2.6, and one event of each rank is wrong by less than the jump.

A tie whose step is less than causality demands has had a late poll on one side. It then counts as no measurement (143001482, where 17 us had stayed).

Allowing each tie half of its round trip mended 138000159 too, but not 135000045, which has three clocks.

**Cost.** The test of a jump in 1,024 generated ranks took 4.7 CPU seconds, against 5.4 before, in one run each. The search and the fit still run on the leader alone, up to four times, and were not made quicker.
