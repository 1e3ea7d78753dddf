# The first changed graph after a disk turns slow waits for that disk (open)

**Found by** a tester (a model) that had not written the code. One server of five takes 200 ms a read. On 2,048 ranks and 800 steps, the first `--place` took 98 s, where 0.7 is usual, and later ones 2 to 5 s. Jitter took 0.2 s. The wait grows with the trace: 41 s at 300 steps, and 21 s at 150.

**Cause.** The survey (`server/src/reshaped/survey.rs`) gives each part to one holder, and waits while that holder answers at all. Nobody repeats a slow part.

**No fix has been tried yet.** The likeliest gives a late part to its other holder too, as a run does.

**Expected failure.** `survey-waits-for-slow-disk` in `tests/known_issues`.
