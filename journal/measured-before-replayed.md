# A measured delay outranks a replay that cannot show its cost

## The problem

After [the rebuild on the loss table](why-on-the-loss-table.md), `why` chose an origin by replay alone, and called a step healthy if no
replay gave anything back. 30 kept seeds of the judge missed, and about one fresh program in a hundred had a wrong rank or a false "healthy".

The judge had also become lenient: an innocent rank in a sentence's first cause counted only as "cannot tell". With that restored,
seeds 41000000..41000599 had 4 wrong ranks, 2 false "healthy" and 5 "cannot tell". Eight of those eleven were pipelines, which nobody had suspected.

## What the misses had in common

Each seed's table entries were printed beside its planted fault. The first guess, that most were polling jobs, was wrong.

| Mechanism | Seeds | Change |
|---|---|---|
| The table had the delay, and the replay had slack that the job had not: pauses between polls, estimated clocks, a farm | 2001157, 2013288, 2101249, 9002873, 8200149 | The delay is the origin, with its gain and `gain_doubt`. Slack is said to have absorbed it only where nothing is in doubt |
| A polling loop ended late, and was blamed | 2002744, 304305, 2200553 | Such time is the cause `polling`, which is no rank's. The origin is the latest stall that the path met before it |
| A step's length is the difference of two paths, which in a pipeline part long before the step's span | 8300268, 41000006, 41000033, 50001425 | Both paths are booked through two more steps, and their difference is priced. Delays are claimed only of ranks whose own time grew |
| A wait had no usual length, so any wait without an origin was healthy | 2008747, 2014080 | It is held to its rank's longest in the usual step |
| The wait lay in a call that had lost its edge | 2006770, 8200338 | That call counts as the rank's longest wait |
| The table takes a cell's longest piece for the one that grew | 2007575, 8200343 | Any piece of the cell on the path gets its delay priced |
| One model waited in the step after the other's stall | 30366, 9000598 | With several models, the step's longest wait is priced too |
| Stalls in half of the steps passed for scatter, so the table had no entry | 8300145, 8200012 | A rank's level goes by the lower quartile of its changes |
| Of two peers only the longer tells, so their scatter was 0.6 of the true one | 8300166 | It is scaled |
| A slow rank had no peers, since its compute lay in other regions | 2003414, 8200030 | Its whole work is compared with that of the ranks whose calls it makes, and both readings are given |
| A farm's stall came after the last found step | 8300128 | Workers have no shut-down |
| The steps after a pipeline's fill passed for catching up, and a drift for scatter | 41000035, 41001323 | The usual step is found without either |

## What failed

- **Naming every doubted delay.** In 1,000 fresh programs, two named a clean rank whose cell had passed the table's bar by chance. A delay with no
  gain now needs twice that bar, or a step that is longer by a third of it.
- **A lower bar for origins in short steps.** It named 190 us stalls in LAMMPS's steps of 270 us, but also gave clean LAMMPS origins. Only the bound for
  "healthy" was lowered, to an eighth of a step, so such a step gets its causes.
- **No catching up after the first step.** A real stall there is caught up, and a coupled job's usual step fell from 96 ms to 23. It takes eight fast steps now.
- **A new verdict for an absorbed delay.** Programs that test for `healthy` would break, and the step did lose nothing. It is a field and a sentence.
- **Counting slow transfers in nearby steps as a sign of the network,** for the first step of a slower network, which is often undecided. It changed none of six such seeds.
- **Following both paths until they meet,** which needs no table. In a job with only halos they need never meet. Not built.

## Fresh seeds

Each block was run once on code that had not seen it, and its misses were then mended.

| Seeds from | Programs | Wrong rank | False "healthy" | Rejected claim | Cannot tell | What they showed |
|---|---|---|---|---|---|---|
| 41000000, before any change | 600 | 4 | 2 | 4 | 5 | Pipelines |
| 41001000 | 600 | 0 | 1 | 0 | 3 | A drift passed for scatter |
| 41002000 | 1,000 | 2 | 1 | 1 | 7 | Doubted delays that were chance |
| 41003000 | 1,000 | 3 | 1 | 0 | 6 | A poller as the only candidate; a master among its workers' peers |
| 41004000 | 1,000 | 1 | 5 | 1 | 2 | Mostly jobs of 4 to 7 ranks: a false farm, a light rank that widened the spread, long steps that `stalls` left out |
| 41005000, on the same code | 1,000 | 0 | 1 | 1 | 2 | Two ranks at 2.4% and 3.1% were not clear of each other's peers; a chain out of order |
| 41006000 | 1,000 | 2 | 2 | 1 | 3 | A pipeline's drift; file calls under wrong clocks. 41006422 and 41006933 are left, see below |
| 41007000 | 1,000 | 0 | 0 | 0 | 2 | |

In three real traces and a generated ocean, 1 of 102 planted faults (seeds 41000..41025) left a hit step healthy, within its stated bound.

## What no change mends

Two seeds were still scored as falsely healthy in their disguise, and the statement was true in both.

- In 2101925 the program sums every fourth step, so without marks a step is four of its own. The stall is 0.6% of that, under the stated 1%.
- In 8300034, repairing drifting clocks takes up to 241 us off compute blocks, as the import warns. The stall of 4% is then within the stated scatter of 6%.
  The sentence used to leave that bound out. After later changes to the table, that stall is named.

Six fresh seeds are scored as misses too, though the checker accepts every claim.

- In 41003505, a usual step beside a stall is said to wait for the heavier model. So it is without the stall.
- In 41004565, found steps leave a rank without peers, and its periodic stall is "more work or a stall". `stalls` does not list it.
- In 41006422, with only calls, a rank of three has no peers. It is 6% slower, within the stated scatter of 10%.
- In 42002741 and 50001773, the last found step is healthy, and as long as without the fault. The loss falls after it.
- In 41006933, found steps put 7 of a drifting model's 17 ranks with the other model. Those 7 are named, where the judge wants most of the 17.
