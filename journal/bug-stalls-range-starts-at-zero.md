# The range of a plain stall's gain starts at nothing

**Found by** a tester (a model) that had not written the code.

**Shows as** "The real job would gain 0 ns to 219.6 ms", beside a stall of 200 ms that is rightly named and priced. The range holds the truth, but says nothing. 0.6.0 gave that finding no range.
It showed on real jobs of two kinds:

- A rank sleeps between its tests for the stalled rank's message.
- An untested `MPI_File_iwrite_at` is open during the stall, as when output is waited for at the next output. There `run --remove-stall` has as wide a range.

**Cause.** `diagnose` now [prices each finding at both ends](open-costs.md) of a run's range. At one end all pauses between tests are work, and at one each write lasts until its wait.
So another rank is busy for just as long as the stall, in just that step. Nothing weighs that against the job's other steps, where that rank has no such work and like writes end within 40 ms.

**Open.** Like steps could bound those pauses and writes, as like flights bound a hidden transfer. That has not been tried.

**Test.** The expected failure is `tests/known_issues/explanations/stalls-range-starts-at-zero.py`.
