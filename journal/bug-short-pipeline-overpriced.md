# A short pipeline's bottleneck is priced too high (open)

**Found by** a tester (a model) that had not written the code, with the same pipeline simulated with even stages.

| Stages, in ms | Steps | Gain of sharing, as stated | Of even stages | 0.6.0, which deleted work |
|---|---|---|---|---|
| 10, 30, 10 | 4 | 53.3 ms | 39.8 ms | 85.1 ms |
| 10, 10, 10, 25 | 8 | 90.0 ms | 78.6 ms | 125.1 ms |
| Seven of 10, and one of 20 | 5 | 43.8 ms | 34.8 ms | 55.0 ms |

**Cause.** The flags take the slow stage to the mean, and leave the others as they are. But stages that take on work also fill and drain more slowly, which costs one step's gain.
So the gain of n steps is too high by one part in n − 1: over a tenth in up to ten steps. It is exact for its flags, and the right stage is named.

**A cure** needs the other stages' time on the critical path. The account does not have it where the slow stage is the last, since that never waits.

**Expected failure.** `stages::a_short_pipelines_gain_is_that_of_even_stages`.
