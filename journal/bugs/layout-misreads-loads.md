# `layout` misreads three kinds of load (open)

**Found by** a tester (a model) that had not written the code. All three came with the fixes of [layout-is-wrong](layout-is-wrong.md), and 0.7.0 had them right.

| Job | Its split takes, ms | The best | Cause |
|---|---|---|---|
| A heavy patch moves from step to step | 1,207 | 304 | `layout/faults.rs` takes every departure from peers for a delay, and keeps it at its length |
| A heavy part fills a whole node in only one recording | 483 | 404 | `Recording::agree` takes that for a slow node |
| Two models use one solver library, and are recorded in one proportion | 769 | 684 | `SharedWork::all_in` pools the region. The range has only that reading |

**No fix has been tried yet.** The other recording shows that a moving load's departures shrink with the ranks, and that the same part of the domain is heavy there too. The third has two truths, so the range must hold both. If that fails, undo those parts.

**Tests.** The expected failures under this name.
