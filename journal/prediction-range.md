# A range for `--network`

## The problem

A fifth of the judge's `--network` predictions were off by over 10% of the change. Most of those traces do not show the cost
that changes, so no better fit helps. The answer had a caveat, but so did most right answers.

## The design

An interval for each parameter would be too wide: L, G and a collective's rounds are only open together, along a line on which
their sum is the recorded one. So the build keeps whole rival networks. For each eager limit and habit of collectives, ceilings
and floors leave a region of (L, G), and a change is linear in both, so two ends stand for it.

Running every rival would take tens of variants. A replay is monotone in its edges' costs, so two are enough, with each edge at the
least or the greatest change of any rival. That mixes rivals, and so is a little wider than their hull.

A hidden transfer was anchored with the fitted cost, and so with the wrong slack. A rival's edge also gets the difference
between the two costs, but only up to twice its change, so that no change has no range.

## Margins

The rivals alone miss narrowly where the costs are known, since a fit that is exact still leaves a percent or two in residuals.
Each row used other seeds. Widths are medians, as shares of the true change.

| Beyond the rivals' ends | Six fixed changes | The judge's own, up to milliseconds | Width where every cost is told |
|---|---|---|---|
| 2% | 300 of 318, but 36 of the first 41 | | 10% |
| 4%, and a handshake that L cannot rule out | 739 of 780 | 235 of 252 | 10 to 14% |
| And a quarter of the ends' distance | 370 of 386 | 199 of 207 | 16 to 17%: too wide |
| **That quarter only where rivals differ by over a quarter** | 381 of 392 | 217 of 228 | 13 to 14% |
| **And a rival with no handshake**, on the same seeds | 383 of 392 | 217 of 228 | 13 to 14% |

The judge's machine always has a handshake, so it could not show the need for the last row. Another made-up machine had none,
and ranks that swap one large size look the same on both: the truth was 2,718 us, and the range began at 3,280. It now begins at 2,671.

## What is left

Most misses are on sub-communicators, and are the graph's rather than the fit's. In the two that were looked into, the time is
in scans and in reductions: a collective has one price whoever came last, and a member's own rounds follow no edge when the
others came early. No rival can add an edge, so neither can one make a send wait that the fit took for eager.
