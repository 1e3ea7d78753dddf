# `--costs model` is far from the recording

**Open.**

**Found by** the project's own records.

**How it shows.** With nothing changed, the median step is 71% too long on TraceR's stencil, and was 78% too short on SST/macro's coverage test. The run warns of it.

**Cause.** By reading only: model costs drop what the recording's calls took beyond the model, and calibration only makes the steps' sum agree. The stencil's four steps send the
same and take 0.3 to 1.3 ms, so no one set of costs gives them all.

**Tried.** Nothing since [calibration](model-calibration.md).

**Expected failure.** `tests/known_issues/answers/model-costs-miss.py`.
