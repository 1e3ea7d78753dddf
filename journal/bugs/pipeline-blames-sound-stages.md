# `diagnose` blamed a pipeline's sound stages

**Found by** a tester of recent fixes (a model) that had not written the code. Four stages had regions of their own, and the last took 15 ms against 10.
In 12 steps ranks 2 and 1 were bottlenecks, and in 200 there was "no fault". Short balanced pipelines had bottlenecks too.

**Cause.** Work was a bottleneck if it held the account's path and caused waiting. Nobody waits for a last stage behind eager sends, and ranks wait for every stage while the pipeline fills.

**Fix.** Work also counts if its ranks are the busiest or hold the path, and compute longer than the median other rank by 1% of the run. The finding then says that it sets the run's length, which is also true of the slower of two models that never meet. It is not said of a cut-off trace with several groups, where the cut decides which ends last.
Work of every step that has no such surplus does not count if most of its waiting is in the first and last steps, and is about one step's.

That left "no fault" for equally slow stages that are over half of the ranks, and small delays for more than three. The stages above the first gap in load are now taken together (`diagnose/roles.rs`).
Up to half of the ranks are one bottleneck. More are an `imbalance`, priced by sharing the work evenly, since they are the job's main work. As a bottleneck, two balanced models beside a light coupler would have "lost" most of their run.
The light ranks get their part as a fixed time a step. A tester (a model) showed that a share of their own work multiplied their hiccups too.

**Failed attempt.** Going by the path alone lost the last stage with 1% of noise. The account's path starts from the last wait, which is then a sound stage's.

**Tests.** `stages::` in `crates/blame`.

**Cost.** Not measured. Up to two more replays for each step group that has work with so little waiting, and one for a group whose loads differ.
