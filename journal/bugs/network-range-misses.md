# The range of a `--network` prediction misses the truth

**Found by** the project's own records, with the judge's programs.

**How it shows.** In seeds 750000..750599, 10 of 392 ranges miss the true change, where 0.3.0 had 9. The worst ends 23% above it, or 19% below.
The single figure is over 10% off in 72.

Of the judge's own slower networks in seeds 740000..743999, 12 of 228 miss, where 0.3.0 had 11. The new one, 741984, ends 0.5% short. Its fit is the same,
but 42 short waits, mostly in a reduce, [no longer make an edge](chance-edge.md).

The records have other predictions that were far off, which have no test and were not measured again. On 0.2.0, a few of the judge's `--remove-stall`, `--slow-compute` and
`--delay` missed by 24 to 100%, and those of programs that pause between polls by up to 99%. And 570 s of FD4's unexplained time were never located.

**Causes.** There are several. These come from comparing each miss's fit and calls with the judge's machine:

| Seeds | What differs |
|---|---|
| 750040, 750303, 750324 | The true eager limit is 4,096 bytes, and the fit has 32,768 or more. Such sends then lack the edge from their receive, and L or G may take up the handshake |
| 750293, 750105 | Reductions, which have one price whoever came last, and no edges between their inner ranks. That is by reading |
| 750427 | G is fitted 17% too low, in a job of synchronous sends |
| 750117, 750518, 750530 | The fit is right, and the range ends under 2% short |
| 750592 | Not found. Its eager limit is wrong too, but no message lies between the two |

**Tried**, each on those 600 seeds, and not kept:

| Change | Ranges that hold | Why not |
|---|---|---|
| None | 382 of 392 | |
| An edge from a rank's own entry into a scan | 382 | None of the ten has a scan |
| A probe's wait as a flight in the fit | 382 | No gain |
| A blocking send between nodes that lasts half its flight counts as a rendezvous | 383 | An eager send that copies its data looks the same, and would get a false edge. One seed does not pay for that |
| Of the eager limits that fit equally well, the lowest | 384 | It mends 750040 and 750303. But sends then wait for their receives wherever the trace leaves that open, and such an edge carries any delay whole |

**Outcome.** The range is an estimate that now holds as often as it says: in 99% of fresh programs, against the 98% that each such run states. [possible-edges](../possible-edges.md#the-range-of---network)
has the steps and their cost in width. The test is `range::the_range_holds_the_truth_in_98_of_100_and_is_mostly_narrow`, in `crates/sim`.
