# A gate that knows the scatter between runs

**Problem.** Of five identical recordings of one job, `diff --max-slowdown 3%` failed 10 of 20 pairs. Two recordings show the scatter of steps, but not that of runs, which is the larger.

**The choice.** `--baseline` compares the new mean step with each labelled recording's, over the steps that the two have in common, and takes the logarithms of those ratios as a sample.
The interval is Student's prediction interval for one more run. The new run is one draw too, so the confidence interval of the baseline's mean would be far too narrow.

| Option | Verdict |
|---|---|
| Fail if the 95% interval lies above the limit, and no more | With a limit far below the scatter, up to 2.5% of like runs would fail. The aim is under 1% |
| A 99% interval | With five runs that scatter by 3%, a slowdown of 15% would pass, by calculation |
| **Both: the 95% interval over the limit, and a one-sided test against no change at 0.8%** | Under 1% of 20,000 simulated like runs fail with 2, 5 and 30 recordings, even at a limit of 0. That slowdown fails |
| Medians and their deviation | Not built. With five recordings they have no usable distribution. So one disturbed recording widens the interval, and the gate errs towards passing. It is [named](bugs/gate-passes-unexplained-slowdown.md) |

Copies of one job would shrink the scatter, so each job counts once, by the rule of `nodes`. Recordings that agree by luck still get the error that their own steps show.

With two recordings the gate now also needs a finding that got slower. A slowdown for which `diff` finds no cause so passes, as `inconclusive`.
