# Comparing the steps that both runs have, and pricing order

[`diff`](diff.md) had four kinds of wrong answer. It guessed periods to even out runs of other lengths, and missed some. It compared sums, which are
equal when only the order of calls changes. It took calls that had only waited for slower ones. And it compared the loss table's delays with its steady time, though the same work can be either.

## Runs of other lengths

The longer run's common steps are sorted into classes by length. Each further step is stood in for, in both runs, by the class that it is like, or else by the usual one.
What the further steps took beyond that is reported apart. Only a write that ends both runs is paired from the end, and it keeps its two readings.

| Option | Outcome |
|---|---|
| Search for periods (0.6.0) | Output in every second and seventh step left the same code 3.7% apart. Deleted |
| The common steps, unweighted | Not built. A first read would weigh by the shorter run, and a stall in the longer one would be priced as if it recurred |
| Regress one run's steps on the other's | Not built. One large stall would dilute the slope that evens out all outputs |
| Classes, as above | That pair is 0.0% apart. Of 150 random programs with up to three outputs and a trend, each equals its prefix: exactly for one recording, and within 0.3% with other noise |

What failed on the way:

- **A rank that turns slow in the common steps** was priced over those alone: 15% for a true 28% (64000196), and 6.9% for 9.7% (64000335). The slow steps had merged with the usual class.
  Measuring chance between neighbouring steps mended the second. `onset.rs` mends the first: the further steps then count as recorded.
- **An ending's growth, measured on the steps,** took a slow node's 30% for 24.5%. It is measured on the median rank.
- **Rare output by one rank** has no median at all in the table, so the first fold of its delays never applied. `own_work.rs` gives it one.
- **A cut by a share** also takes that share of delays which both runs have: 3.46 ms for 3.0. Such delays now always get a replay, and the excess comes off the cuts of their own region only.

The cost: a stall that lies only in the further steps is no longer a finding. The answer and `rest` name its ranks, region and length, and a gate that only it passes is refused.
Output that the shorter run never reached has the same rows.

## Order

| Change | Before | After |
|---|---|---|
| A halo no longer hidden | No cause | `overlap`, 1.986 of 2.008 ms |
| Six barriers in work that scatters | No cause | The barriers, 1.098 ms, of which 0.978 is waiting |
| Pauses that fall out of step | Five ranks and 2.6 us | All ranks, 28.9 ms |

Overlap is priced by replaying both runs without a region's transfers, after all else has been taken back. By itself that gave two false findings of 1.0% and 1.4% in 300 pairs, beside scatter and in a pipeline.
So beside other causes it must change most of what the transfers add, and it never counts for more than those causes leave.
No replay drops a barrier's edges, so its waiting gets what the replays leave, up to the waiting that the run gained. That is marked `~`.
The waiting in its own region was the first bound. It gave 45% for a true 89% in a pipeline, whose ranks wait again while that fills.

## Calls that only waited

Each run gives the bounds on its flights, by pairs of nodes. They come from the windows around its middle that hold 16 million events, or four windows, so the cost does not grow with the run's length.
Slow spells elsewhere come from the flights that the run keeps anyway. Calls with no slower flight give their price to the changes of work that can have uncovered them, if those are larger.

- A collective that ends later on some nodes proves nothing: a node with slow links in both runs may now enter last (63000145). Only uneven changes take its price.
- Polling was first known by its pauses, which folded loops lack (63000154). The table's list of polled regions is used.
- A slower network made a hidden sum look like lost overlap (63000057). Nothing is cleared if most blocking messages are slower.

## The judge

Pairs with 90% of the difference on the right causes. No clean pair had a finding in any row.

| Version | Seeds | Hold | Apart | Links named |
|---|---|---:|---:|---:|
| 0.6.0 | 300 from 63000000, tuned to | 223 of 241 | 231 | 27 of 34 |
| Common steps, overlap and waiting, at first | The same | 218 | 226 | 27 |
| With the guard on overlap, own work, flights, and the judge's new divisor | The same | 226 | 234 | 29 |
| 0.6.0 | 400 from 64000000 | 311 of 336 | 323 | 42 of 56 |
| Before the two mends of a rank that turns slow, which came from these seeds | The same | 309 | 321 | 42 |
| 0.6.0 | 200 from 65000000, fresh | 149 of 168 | 158 | 21 of 30 |
| All but the wider bound on waiting | The same | 155 | 164 | 24 |
| All | 150 from 139000000, which showed the need for that bound | 110 of 124 | 115 | 16 of 21 |

The judge divided each price by the reply's mean step, and each truth by the recorded one. The reply's now weighs a pipeline's long first step as the longer run does, so the judge takes the recorded step from the reply.
From seed 139000000 on, pairs also differ by barriers or lost overlap.

## What a second reader found

A tester (a model) that had not written the code compared it with 0.6.0 on made-up jobs.

| What showed | Cause | Fix |
|---|---|---|
| A run that was 53% slower passed a gate of 3%, at "0.0%" | From step 41 it wrote in every 4th step, not every 20th. Both runs were given all those writes | A class of long steps stands in only at the rate that the common steps allow. The surplus goes to `rest`. With the limit on short classes too, a baseline of two slow steps and one usual step gave 4.9% for 17.8% |
| A gate refused the same coupled program, in 4 of 12 draws | A step that waits for the other model's output was classed by its largest excess, which is noise | An excess counts as a step's place only if it is a tenth of what makes the step long: 0 of 12 |
| Exit code 3 for a run that starts 10% slower and ends up 0.5% quicker | Only a loss in the further steps counted as a second reading | A gain does too, so that gate is refused |
| Slower links of one node were told as the whole job's transfers, with no second reading | The fitted costs gave the other ranks' hidden flights the same time | If slower flights end on few nodes, the finding has only their ranks. `twins.rs` builds both truths |
| "Either a node's links or the network has changed", where neither had (139000016) | The note did not ask whether any flight was slower | With no slower flight, it also gives the readings of order, polls and the library |

Pairs 139000200..139000400 hold as before these changes: 139 of 162, and 39 of 39 clean ones. With the rest of the release merged, 154 of the 168 from 65000000 hold, before and after.
An output that the common steps have only once gives no period, so up to twice its rate there still passes for the program's.

## What is stored

A summary gains its steps' numbers, its waiting, and the steps of its delays: for each region, at most as many as the job has ranks and steps, or 4,096. Smaller ones count as spread evenly.
They follow the old layout, where 0.6.0 does not look, so the version stays 1. For an older summary, `older.rs` infers the delays' steps from the long steps. The added time and bytes were not measured.
Each release's binary compared six pairs against summaries that the other had written and expired, with the answers that it gives from events.
