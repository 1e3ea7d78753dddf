# `diff` named a cause that had not changed

**Found by** a tester of reports (a model) that had not written the code, and by [the judge](diff.md).

| What showed | Cause | Fix |
|---|---|---|
| After a loop's region was renamed, all its work was "new", and a slow node was never named | Regions were paired by whole paths | `renames.rs` pairs paths that only one run has: by their ends, or else by their place, calls and times. A note names the pairs |
| A shorter run "computed 18% longer", or its one restart file "took 400% longer" | What happens once was divided by each run's number of steps | `once.rs` [sets it aside](bug-diff-has-wrong-sign.md) |
| Six times as many writes "took 500% longer" | The number and the pace of file calls had one label | They are two findings |
| More output by one rank was a stall | A rank above its peers in a rare region has only delays, which have no count | Delays in every visit of a region that is visited more or less often are that rank's work |
| Slower `transfers`, beside a slow rank that was the only change | Calls also grow when work hides less of a transfer, or a polling rank oversleeps, and they shared the price | Unless some transfer is seen to be slower, they are taken back last, and cost only what is left. A hidden transfer has no time in the trace, so the test builds both twins |

The tests are in `cli/tests/cli/like_work.rs` and `diff.rs`. The tester's scripts showed the first three rows on 0.5.0. The cost was not measured: each is one more pass over the summaries.

## Open

On the judge's fresh pairs 61000000..61000199, 152 of 163 with changes have 90% on the right causes, before these fixes and after. None of 37 clean pairs has a finding. On 62000000..62000299 it is 227 of 251, and none of 49. The misses of the first range are:

| Misses | What `diff` says |
|---:|---|
| 2 | Slower `transfers`, beside a slow rank that was the only such change (61000030, 61000083) |
| 2 | `transfers` for one node's links, which a collective of many nodes does not single out |
| 7 | The right causes, with 83% to 90% of the price where the judge has it |

`tests/known_issues/diff/diff-names-wrong-cause.py` shows the first kind: a rank's slower compute uncovers a transfer that work had hidden.
No fix was built. The routes' fastest transfers could show that the network did not change, but they exist only between nodes, and both of those pairs run on one.
The real recordings in [the journal of `diff`](diff.md#real-runs) were not made again.
