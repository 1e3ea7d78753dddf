# A pipeline of four steps has a sound stage named (open)

**Found by** the test of [short pipelines' gains](bug-short-pipeline-overpriced.md). It showed before that fix too.

**It shows** with stages of 10, 10, 10 and 30 ms in four steps. The slow stage leads. A sound one is a second bottleneck, with a gain of 7.5 ms. Five steps are enough.

**Cause.** `only_fills` in `blame/src/diagnose/stages.rs` needs three steps between the first and the last to tell filling from work that others wait for.

**Expected failure.** `stages::a_pipeline_of_four_steps_has_only_its_slow_stage_named`.
