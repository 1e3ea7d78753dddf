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

**Mended in part.** The range now allows the costs between nodes to be as slow as the transfers that their fit misses. From the recordings in blocks it reaches 10.4, 10.0 and 10.6 s, and holds all three real times.
From those in turn it still misses, and the likeliest figures are as they were. They would need each path's mean residual, added to or taken from each message that moves.
