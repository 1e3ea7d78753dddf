# When an answer may deny a loss

## The problem

"No fault", "healthy" and "ordinary work" were what an answer said when no rule had fired. The rules compare a rank with its peers, and a step with the
usual one. Neither sees what most ranks lose for most of a run, and the second depends on how the run was cut into steps. `opening.rs` had patched three
cases of that with a sentence, while the JSON still said `healthy`. The judge and testers (models) went on finding others:

| Case | The false sentence |
|---|---|
| Without marks the run is one step, and its servers turn slow (130001261) | 1.065 s of 1.308 s went to "ordinary work" |
| A found step holds ten of the program's, and the network turns slow in the second (130000253) | Step 9 "is healthy" |
| Servers are slow from their second write of five (130002430 and five more) | "The ordinary work of ranks 0..1" |
| 36 of an ocean's 60 ranks compute 30% longer | Step 12 "is healthy" |
| Slack absorbs a server's stall | The run "lost time", beside a `lost_ns` of 0 |
| Sixteen ranks turn 55% slower under a load that travels | "No rank stands out as a fault" |

## What was built

`Run::doubt` in `blame/src/denial` is the one gate. It gives the largest of these measurements that reaches 1%, and only `None` allows a denial.

1. **The quickest pace of each series of medians** (`sim/loss/quickest.rs`). It is found while the table is made, from figures that the table has anyway.
2. **The same for ranks without steps,** from the runs of pieces in their census, which now has each run's sum beside its longest piece.
3. **Like pieces within a step,** by region and by the calls on both sides, for the peer with the median pace. It reads that rank's shard in the usual step and at both ends of the run.
4. **Slower flights,** as far as they held up the usual step too.
5. **Slower majorities and members,** by the rules of their findings, and a linked group's slowdown in a step that spans the one asked about.
6. **Slowdowns of the table,** where `stalls` would list nothing.
7. **Long steps,** less what the replay takes off them and what the next steps make up for.

With under three steps nothing is denied, unless the job is a task farm. The word "ordinary" and the sentence "No rank stands out as a fault" are gone, since nothing can measure either.
A doubted step has the verdict `undecided` or `imbalance`, and no new one, because older commands read verdicts strictly.

## Options

| Option | Outcome |
|---|---|
| Every piece against the quickest like piece, as in the prototype on exported rows | Not built. It takes two more passes over all events, or a histogram in each cell. It also doubts every rhythm, such as radiation in each tenth step |
| The shortest piece in each cell | Not built. A region holds pieces of several kinds, and a trace without regions has only one region |
| 1 and 2, with 3 reading only the first and last step | The seeded property failed at once (139000001, 139000014, 139000022). **The wrong guess was that an early spell lies in the first step.** `--step-count 3` on 240 rounds makes steps of 79, and leaves the first three to start-up |
| 3 with start-up and shut-down too, but only if 1 and 2 find nothing | The property holds. But a step that is partly quick gives a part of the figure, so 3 now always runs before a denial, and the larger figure counts |
| Leave the step with the quick spell out of the figure | Not kept. With three steps that loses a third. |
| Leave out a step that is that much shorter, and read pieces only where a step has three | Fresh seeds 139001000.. had three denials. A solver's step is also short for having few iterations (139001087, 139001203), and a step of two pieces leaves rounds to start-up too (139001027). A step is now left out only if its own work is quicker, and found steps are always read |
| The larger of two majorities | It named the whole ocean (ranks 0..59) for a fault of ranks 8..43. The one among peers now comes first |

## Uneven load

`are_moving` takes a loss for the load if other steps have one half as large. Under a travelling load they always do. The table had the sixteen ranks' delays, so only their grouping was wrong.
`diagnose/ceiling.rs` follows the heaviest rank of each step. A stretch that lies wholly above all other steps, and by 12% in the mean, is not the load, and the ranks that pass that ceiling are one suspect.

| Option | Outcome |
|---|---|
| The longest such stretch | It spread over the deal around a fault (120..179 for 125..144), and failed an existing test. The stretch with the widest gap is taken |
| A rank's load as its level and its delays | Of 24 hand-made jobs (eight kinds of load, three sizes), it named all sixteen ranks and priced them within 5% in 20, against 7 before |
| With the pace beneath each delay, which need not be a level | No gain by itself: the same 20 of 24 |

What is left: two jobs with a deep, quick wave have no finding for the slow ranks. And where each rank's load is drawn anew in every step, the table's scatter is over 150% and some of the slow ranks have no delay at all. Fourteen of sixteen are then named, at 15.5 ms for 28.1 ms.

## Results

All on seeds to which nothing was adjusted, unless they are named above.

| Measured | Before | After |
|---|---|---|
| `stalls` and `why` on 133000000..133000399: right, "cannot tell", false | 395, 5, 0 | 395, 5, 0 |
| `diagnose` on those: costly faults found, and clean jobs without a fault | 438 of 440, and 67 of 67 | 439 of 440, and 67 of 67 |
| Costly late faults under a travelling load, in 139000000..139000799 | 9 of 15 named | 15 of 15 named and priced. Six became tests |
| Sound jobs under such a load with a fault | Not measured | 0 of 10 |
| Eight workers of a farm that all turn 30% or 100% slower, with tasks that vary by 5% or 50% | Not measured | 8 of 8 named or doubted, and 0 of 4 sound ones |
| Denials of an early slowdown of all or most ranks, under each `--step-count`, without marks and without regions, in 139002000..139002249 | Not measured | 0 in about 1,140 traces |

The "after" column also has the other changes of that release, such as flights. Its rows for `diagnose` were measured before the last changes to measurement 3 and to the ceiling. In 139000711 a slowdown of 10% is listed beside the true finding, as it was before.
Of the generator's seven sound patterns on 96 ranks, `diagnose` doubts none. `why` doubts only `coupled`, whose ocean does have 8% more to do.

The cost was not timed. The table's making has no new pass. Before a denial, an answer reads up to ten steps of one shard for each group of peers, with start-up and shut-down, and it needs the run's flights.
A what-if that changes calls must first measure its own.
