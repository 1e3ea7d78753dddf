# `diff` finds a continued run slower when its output falls on other steps

**Found by** a tester (a model) that had not written the code. Release 0.6.0 gives the same figure.

**Shows as** 24.5% slower, with no finding, and exit code 3 from `--max-slowdown 3%`. The program writes for 200 ms in every 25th step of 10 ms. The old run has its first 45 steps, and the new one the next 200.

**Cause.** [The common steps](diff-common-steps.md) are paired by their place in each run. The old run has one write in them, and the new one has two. The mean steps are as recorded, but they differ only by where each run was cut.
A mend would look for the offset at which the runs' long steps meet, and give both readings where one write shows no period.

**Open.** The expected failure is `lengths::a_continued_run_whose_output_falls_on_other_steps_is_no_slower` in `crates/diff`.
