# `--costs model` is far from the recording

**Found by** the project's own records.

**How it shows.** With nothing changed, the median step is 83% too long on TraceR's stencil, and 78% too short on SST/macro's coverage test. The run warns of it, with those figures.

**Cause.** Model costs drop what the recording's calls took beyond the model, and calibration only makes the steps' sum agree.
The stencil's two steps send the same, and take 2.56 and 0.91 ms. Costs that follow from sizes give both one length, so any choice misses one of them by 47% or more.
The coverage test has a median step of 31 us, and one stalled step of 32 ms.

**Tried.** Calls kept their recorded stalls between nodes too, and the costs were calibrated on the rest. These are the errors of the mean and the median step:

| A stall is a residual of over | Stencil | Coverage test |
|---|---|---|
| None is kept | 0%, +83% | -62%, -78% |
| 100 us and 8 times the call's dearest edge, as within a node | 0%, +74% | -1%, -80% |
| 100 us and twice that edge | 0%, +56% | 0%, -81% |
| 100 us | 0%, +36% | 0%, -81% |
| 20 us | 0%, +34% | 0%, -80% |
| 5 us and twice the edge | 0%, +35% | 0%, -1% |

None brings the stencil within 10%. The coverage test comes right only once ordinary transfers count as stalls, and a run that keeps those no longer answers for
another network. That is what anchored costs, the default, are for. So nothing was changed.

The stencil's miss was first 71%, on four steps that [were found wrongly](found-steps.md).

**Outcome.** Closed by a refusal. Where the calibrated model misses a typical step or the steps' sum by over 10%, the run is refused with both figures, and the cure names `--network` and `--loggp`.
Of twelve real traces, these two are refused. The test is `what_if::model_costs_that_miss_the_recording_are_refused_unless_the_user_gives_them`.
