# `stalls` or `why` blames an innocent rank

**Open.**

**Found by** the project's own records, with the judge. Two more seeds came from 600 fresh ones, and miss in 0.3.0 too.

**How it shows.** Mostly with small faults, and often only without marks or regions, or under clock drift.

| Seed | Is blamed |
|---|---|
| 2100357, 2200042 | The ordinary work of another rank of a coupled job |
| 2100799, 2200487 | Healthy ranks, as always slow, after those that are 3% slower |
| 2008457, 2015234 | A clean rank, for 1 to 2% of a step |
| 2014080 | Slow transfers, for a stall that polling loops echo for over 16 steps |

The records have two more kinds, which have no test and were not looked at again. In 6 of 173 faults planted in real traces, no finding of `diagnose`
covered what `stalls` put first. And under 30% of scatter, `books.rs` allows 2.5% of clean runs to name a rank.

**Cause.** Not traced for each seed. The rules are in `why/search.rs`, `excess/roles.rs` and `excess/noise.rs` of `crates/blame`.

**Tried.** Nothing that was aimed at these seeds. The other fixes to `blame` mended none of them.

**Expected failure.** `known_issues::judge_wrong_rank`, in `crates/blame`.
