# A short pipeline's bottleneck was priced too high (fixed)

**Found by** a tester (a model) that had not written the code, with the same pipeline simulated with even stages.

| Stages, in ms | Steps | Gain of sharing, as stated | Of even stages | 0.6.0, which deleted work |
|---|---|---|---|---|
| 10, 30, 10 | 4 | 53.3 ms | 39.8 ms | 85.1 ms |
| 10, 10, 10, 25 | 8 | 90.0 ms | 78.6 ms | 125.1 ms |
| Seven of 10, and one of 20 | 5 | 43.8 ms | 34.8 ms | 55.0 ms |

**Cause.** The flags took the slow stage to the mean, and left the others as they were. But stages that take on work also fill and drain more slowly, which costs one step's gain.
So the gain of n steps was too high by one part in n − 1: over a tenth in up to ten steps.

**Fix.** One more replay, without the other ranks' compute, measures which share of that lies on the critical path. The same share of the work that they take over lies on it too, and comes off the gain
(`filling_share` in `blame/src/diagnose/bottlenecks.rs`). It is one step's in a pipeline, and none where ranks step together. The replay's cost was not measured.

**Test.** `stages::a_short_pipelines_gain_is_that_of_even_stages` holds 30 pipelines of 4 to 8 steps to within 5% of the same with even stages.
The other tests of `stages` expected the gain of n steps. They now expect that of n − 1, within the same bounds.
