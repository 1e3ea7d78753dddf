# `diff` found a continued run slower when its output fell on other steps (fixed)

**Found by** a tester (a model) that had not written the code. Release 0.6.0 gives the same figure.

**Showed as** 24.5% slower, with no finding, and exit code 3 from `--max-slowdown 3%`. The program writes for 200 ms in every 25th step of 10 ms. The old run has its first 45 steps, and the new one the next 200.

**Cause.** [The common steps](../diff-common-steps.md) are paired by their place in each run. The old run has one write in them, and the new one has two. The mean steps are as recorded, but they differ only by where each run was cut.

**Fix** (`diff/src/common_steps/periodic.rs`). Each region's long steps are a string of beats. If one period explains the strings of both runs, but only at an offset, both are weighed to have every periodic output at the longer run's rate.
Runs of one length are weighed too. Runs whose outputs fall on the same steps are compared as before, with no period.

**Two truths.** A run with one write shows no period, and one with none may only have ended too soon. The answer then gives both readings, and a gate between them is refused. An output that only one run has is still a finding, with its price.
Where neither run has an output twice, its rows are those of a stall or of new work, and it is told as measured.

| Tried | Outcome |
|---|---|
| One offset for the whole run | Not built. The longer run need not hold a stretch in which all outputs have the shorter one's phases |
| Beats alone | One of 150 runs that start at the same step was 3.7% slower for a true 9.9%: the summary had a write in its rank's level, so the beats seemed shifted. The steps' lengths must now show the shift |
| One string for a region | 2 of 150 continued runs had false findings, where two outputs of one region had other writers. The median rank and the delays now have a string each, and each rank's own visits are evened out |

**Tests.** In `lengths::`, `a_continued_run_whose_output_falls_on_other_steps_is_no_slower`, the twins of `a_run_that_shows_no_period_gets_both_readings_and_opens_no_gate`, and 150 random programs with up to three outputs, half of them with slower work.
None of the judge's 300 fresh pairs from 144000000 is taken for a continued run.
