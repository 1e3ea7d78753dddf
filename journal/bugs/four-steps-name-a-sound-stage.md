# A pipeline of four steps had a sound stage named (fixed)

**Found by** the test of [short pipelines' gains](short-pipeline-overpriced.md). It showed before that fix too.

**It showed** with stages of 10, 10, 10 and 30 ms in four steps. The slow stage leads. A sound one is a second bottleneck, with a gain of 7.5 ms. Five steps are enough.

**Cause.** `only_fills` in `blame/src/diagnose/stages.rs` held the waiting in the first and the last step against that in all others, and so needed three others: with two, work that every step waits for has half of it at the ends too.

**Fix.** One or two steps between the ends stand for three. Nothing changes from five steps on. In a run of one or two steps, every step fills or drains, so the others do wait for each stage throughout.

**Tests.** `stages::a_pipeline_of_three_or_four_steps_has_only_its_slow_stage_named`. The tests of balanced pipelines, and of work that every step waits for, now run three and four steps too.
