# `--costs model` is far from the recording

**Open.**

**Found by** the project's own records.

**How it shows.** With nothing changed, the median step is 83% too long on TraceR's stencil, and 78% too short on SST/macro's coverage test. The run warns of it, with those figures.

**Cause.** Model costs drop what the recording's calls took beyond the model, and calibration only makes the steps' sum agree.

**Tried.** The stencil's miss was first 71%, on four steps that were thought to send the same. They did not: [they were found wrongly](bug-found-steps.md), and two held a single send.
Its two true steps do send the same, and take 2.56 and 0.91 ms. Costs that follow from sizes give both one length, so any choice misses one of them by 47% or more.
The coverage test has a median step of 31 us, and one stalled step of 32 ms. Keeping what the calls took would mend both traces, and is what anchored costs, the default, do.

**Expected failure.** `tests/known_issues/answers/model-costs-miss.py`.
