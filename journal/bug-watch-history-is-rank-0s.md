# `watch` gives a wide job's earlier steps as rank 0 had them

**Open.** Found by the audit's check V3, which fails on it: `tests/audit/run.py BINARY DIR faults`.

Once a look omits steps, `trend.before` and all of `trend.history` come from rank 0's step marks (`Analysis::of_excerpt`). A step of the job ends when its last rank leaves it,
so they differ from what `steps` gives for a snapshot. The findings and `trend.judged` come from all ranks.

| Job | Difference in a span's mean |
|---|---|
| `ocean`, 1,024 ranks, which meet in every step | Up to 44 ns in 422 ms |
| `ring`, 256 ranks, with a stall of 1 s on rank 128 in step 900 | 21 ms in 3 ms: the chart has the stall in steps 1016..1063, when it reached rank 0 |

`tests/known_issues/run.py BINARY watch-history-is-rank-0s` repeats the first.

## Ways to mend it

| Way | Price |
|---|---|
| Give only the steps that the excerpt has | The chart loses the middle of the job |
| The owner keeps the judged steps of each look | A new owner, or one that begins late, still has a gap |
| Holders give the latest end of their ranks at each span's edge | A chunk of every rank is read for each of up to 120 edges |

None has been built.
