# A clock that is ahead goes unnoticed where messages go one way

**Open.**

**Found by** the project's own records: 1 of 64 jobs in [broken-input.md](broken-input.md).

**How it shows.** Four ranks send to a fifth, whose clock is 1 s ahead, in a trace with no collectives and no clock comparisons. The run of 400 ms is said to take 1,400.
The origin of a stall can be wrong too.

**Cause.** Such a clock breaks no causality. Only receives that waited place it (`crates/graph/src/clock/estimate.rs`), and a star's centre waits for few of its senders.

**Tried.** Nothing since that rule was made.

**Expected failure.** `tests/known_issues/answers/one-way-clocks.py`.
