# One loss table with two references

[Diagnosing a run](../docs/diagnose.md#the-loss-table) says how it works now. This replaces the rules of
[account.md](account.md), [expectation.md](expectation.md), [few-peers.md](few-peers.md) and
[what-is-usual.md](what-is-usual.md).

## The problem

A trace holds load times pace. The rules of 0.4.0 tried to tell the two apart, so mending one case broke its
twin, and whatever a rule excused was in no answer. A job whose ranks all slowed down together lost "under 1%".
Seventeen known wrong answers had that cause.

## What was chosen, and against what

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the table lives | In `sim`, as a function of the plan and the work | In `blame`: `run --mend` could not resolve its clause, and the thresholds would depend on a run's outline, so no what-if could share the recording's table |
| A finding's flags | `--mend` selects entries of the table, and pricing goes through that same text | Numbers in `--trim` and `--slow-compute`: exact only for a constant reference, and up to 4,346 characters long |
| The peers' median | Histograms of 12 significant bits, rounded down, which merge by ranges of ranks | A sample of 255 ranks, as before: a verdict then depends on rank numbers. Rounding to nearest leaves a mended rank just above its peers |
| Taking a cell to its reference | Long pieces are cut, and the rest is scaled. A shard is read again for the cells that need it | Scaling alone: a stall of 300 ms in one of 37 pieces of 1 ms would keep 33 ms |
| A level beneath a delay | Each mend leaves the other entry as long as it was | Scaling the whole cell, which gave a slow rank its stalls' gain too |
| More pieces | More work, as far as the longest piece is no longer | Time for each piece alone: a rank with more neighbours has more tiny gaps, which would hide a slow one |
| Time between polls | A row of its own, by the piece | Leaving it out missed slower ranks. Counting it as compute names the ranks that wait most |
| Serial work | A replay without the region, against the most that any rank spends there | The waiting that began in the region: a recording charges that to the last block before the call, which is a gap of microseconds |

## Wrong guesses

- **Residuals alone would show a slow network.** The fit puts a transfer into the edge if most steps are slow. An
  allreduce of 5 ms for 20 us in 185 of 200 steps gave 166 of 921 ms. With each call's dearest edge as a row of
  its own it gives 922. Scaling edges by the residuals' factor, as before, gave 30 ms for 20.
- **One search would find a rhythm.** LAMMPS rebuilds its lists every 20 steps. On a busy machine 72% of the other
  steps were heavy too, so the period did not stand out, and was a slowdown of 663%. It is now sought in tiers.
  Beginning with the highest tier took a part of a rhythm for all of it, and hid 7% of a loss.
- **The median moves only if most ranks do.** Among uneven loads, one slow node moved it by 5%. That made a
  slowdown, and four healthy hosts "slow" in the earlier steps. A slowdown must now exceed what the ranks with delays
  can have moved, the mean must rise too, and a rank whose own time did not change is imbalance.
- **Calls that are long beside a delay are its echo.** That gave a rank with a recurring stall the 425 ms of a slow
  network. A wait is passed on only in a trace that has unlinked calls.
- **A cap on the scatter is always safe.** At 6.25%, loads that scatter by 30% were full of delays. The median
  rank of three or more is clean, so only two peers need the cap.

## Figures

The first build, on the judge's seeds 20000000..20000299, named 282 of 282 costly faults in compute and had no false
alarm in 50 clean jobs. It missed 3 of 24 slow networks. [Accuracy](../docs/accuracy.md) has today's figures.

## Left

[table-in-lanes.md](table-in-lanes.md) has what the table costs, and what is left to gain there.
Every finding that lasts is simulated twice, for `gain_ns` and `alone_ns`.
