# A fault beside a larger one is missed or mispriced (closed)

**Found by** the judge, on seeds 50000000..50002999 of `RIPPLECAST_DIAGNOSED`, to which nothing had been adjusted.
The seven seeds had seven causes. Five are fixed. The judge still counts the other two as misses, and was not changed.

| Seed | Showed | Cause | Outcome |
|---|---|---|---|
| 50001419 | A slower network has no finding | Its 0.48 ms a rank add up to 2.3 ms along a tree. Such suspects were priced only if the others' *excess* left lost time over, and another fault's excess was 1.9 ms above its cost | Fixed: the others' *gains* decide. Those replays were needed anyway |
| 50002295 | Two gains are over 40% off, with no range | Waits inside collectives that no edge shows. They were the 1.45 ms of `unexplained_ns`, and really go with the faults | Fixed: a range includes the unexplained time, as far as the worst call of each of the finding's steps lost it. A finding behind it may gain as much less. It takes no replay |
| 50001891 | A slow rank is an `imbalance` | It passed for the crest of a travelling load, since two ranks had delays that came to its pace. They were two of four that turned slow at once, and the other two lay just outside the window of paces | Fixed: all ranks with that onset are counted |
| 50000757 | `lost_ns` has 61% of a drift | A solver's steps have five to seven iterations. The usual step went by length, so it was one with five, at 18% of drift | Fixed: steps with more pieces are measured from a step at the usual pace. It has 79%. The rest is the drift up to the usual steps |
| 50002840 | Three slow ranks of four are in no finding | A slow majority needed two quick ranks, which four ranks cannot have | Fixed: one of up to eight is enough, if the others keep one pace. As with any slow majority, it has both readings and is not in `lost_ns` |
| 50002527 | `lost_ns` is under 70% of the faults' cost | All three peers have faults, and in 27 of 63 steps two at once, so the median is a slowed rank | Two truths give these rows: in the twin, those two have more work in those steps, and `lost_ns` is its faults' executed cost. The headline now states its reference. Each planted fault is named, and priced within 5% |
| 50002466 | Ranks 10 and 15 are 10% slower, and in no finding | They cost nothing, since the other model sets the pace. Their fault is costly only through rank 16, which is named | No false statement. Executing the program with and without them changes it by under 0.1%, beside the other faults and alone |

**Tests.** `overlapping::*`, in `crates/blame`. Their costs come from the judge's executor.

**Score.** Seeds 51000000..51000499 have no miss and no false claim: 585 costly faults found, 492 gains within 10%, 106 ranges that hold, and 84 clean jobs.
The block had run once before, on a draft, where it showed the false claim below.

## What failed

- **That these faults hide behind larger ones.** None did. `alone_ns` already shows what does.
- **Taking the solver's usual step among those with its number of pieces.** The lowest eighth of those gave 68%. The one at the usual pace gave 77%, but it
  was the shortest step of all, and the checker rightly refused to call it usual, also on seed 51000112.
- **One quick rank without a further test.** A rank that is lighter for a quarter of the run and then slower made its peers slow "throughout".
  A quick rank's pace must now cover half as much work as theirs.

Not built for 50002527: counting a median that delays have moved as a slowdown. In any small job with one heavy rank, a stall of another would then read as "most ranks slowed down".
