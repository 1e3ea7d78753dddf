# `--place` misses real re-runs of GROMACS (open)

**Found by** [running the change](../real-reruns.md), on 12 ranks and four machines. These are seconds of the loop, in three recordings each way.

| Recorded | Predicted for the other order | Really |
|---|---|---|
| In blocks | 7.6 (7.2 to 9.0), 7.1 (6.6 to 8.7), 7.4 (7.0 to 8.9) | 9.6, 8.9, 10.0 |
| In turn | 8.2 (6.1 to 8.4), 7.6 (5.6 to 7.8), 8.6 (6.3 to 8.8) | 5.5, 4.7, 5.2 |

**Cause.** Times between those machines scatter widely, and the fit follows the quicker transfers. It has a latency of 0.65 ms, where a `sendrecv` between nodes takes 1.7 to 2.2 ms on average, with its waiting.
What a call took beyond the fit is its residual, 17% of all ranks' time. A message that leaves a node gains only the fitted cost, and one that moves onto a node keeps its residual.
The all-to-alls are the lesser part: they take about 1.0 s of a rank's time in blocks and 1.8 s in turn, and `sendrecv` between nodes takes 3.9 and 7.4 s.

**Expected failure.** `tests/known_issues/explanations/place-misses-real-reruns.py`, on 30 steps of the first recording in turn.

**Mended in part.** The fit now keeps the mean flight, and that of the slowest quarter. [A placement](../../crates/sim/RESHAPE.md#flights-that-scatter) takes the residual from a call whose messages all come onto its node, and gives the mean to one whose first leaves it.
Those 30 steps took 53.4 ms each, and 26.8 ms in blocks.

| | Predicted step | Range |
|---|---|---|
| Before, with the range widened by the fit's error | 44.6 ms | 33.8 to 46.1 |
| With residuals and mean flights | 34.1 ms | 33.4 to 46.6 |
| And with queues that follow the traffic, in the range | 34.1 ms | 20.0 to 46.6 |

The guess that mean residuals would do was half right. The messages that stay between nodes take 20 of the 34 ms, so in the real job they must have become quicker too, or the machines had.
A trace does not tell scatter that follows the traffic from scatter that does not, so the judge now has both twins. Their flights have 10 to 500 us of latency, and an exponential part with a mean of half to twice that.

| Programs 200000155..200000354 | Within 10% or in the range | Median error | Median width |
|---|---|---|---|
| Scatter stays, before | 42 of 56 | 70% | 138% |
| After | 57 of 59 | 50% | 676% |
| Scatter follows the traffic, before | 21 of 52 | 90% | 68% |
| After | 41 of 51 | 72% | 140% |

**Still open.** The figure for GROMACS is 27% over the real step, where the expected failure allows 25%. Most misses of the twins understate a loss. Their causes were not traced, but these are known:

- Only messages count as traffic, and scatter is mostly measured on them. A job of collectives shows neither.
- A wait that has more messages between nodes than before ends with the slowest of more, and gains nothing for that.
- A mean flight leaves out that ranks wait for each other's slow ones.
