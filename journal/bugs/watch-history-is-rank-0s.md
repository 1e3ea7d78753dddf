# `watch` gave a wide job's earlier steps as rank 0 had them

**Found by** the audit's check V3: `tests/audit/run.py BINARY DIR faults`.

Once a look omitted steps, `trend.before` and all of `trend.history` came from rank 0's step marks. A step of the job ends when its last rank leaves it,
so they differed from what `steps` gives for a snapshot.

| Job | Difference in a span's mean |
|---|---|
| `ocean`, 1,024 ranks, which meet in every step | Up to 44 ns in 422 ms |
| `ring`, 256 ranks, with a stall of 1 s on rank 128 in step 900 | 21 ms in 3 ms: the chart had the stall in steps 1016..1063, when it reached rank 0 |

**Fix.** The history has only ends that all ranks have shown (`excerpt/src/history.rs`): those of each look, and those of the holders' [tallies](../watching-by-tallies.md).
The mean between two such ends is exact, so steps that nobody has read are one span. The owner halves the widest span in the background, at 4,096 ranks a second.

| Way | Why not alone |
|---|---|
| Give only the steps that the excerpt has | The chart loses the middle of the job |
| The owner keeps the judged steps of each look | A new owner, or one that begins late, still has a gap |
| Holders give the latest end at each of 120 edges, at each look | That reads ten times the chunks of the look itself |

**Tests.** `agenda::the_history_has_the_lengths_…` in `crates/excerpt`, and `looks::omitted_steps_have_the_lengths_that_a_snapshot_gives` in `crates/cli`.
