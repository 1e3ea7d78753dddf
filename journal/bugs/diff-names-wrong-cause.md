# `diff` named a cause that had not changed

**Found by** a tester of reports (a model) that had not written the code, and by [the judge](../diff.md).

| What showed | Cause | Fix |
|---|---|---|
| After a loop's region was renamed, all its work was "new", and a slow node was never named | Regions were paired by whole paths | `renames.rs` pairs paths that only one run has: by their ends, or else by their place, calls and times. A note names the pairs |
| A shorter run "computed 18% longer", or its one restart file "took 400% longer" | What happens once was divided by each run's number of steps | `once.rs` [sets it aside](diff-has-wrong-sign.md) |
| Six times as many writes "took 500% longer" | The number and the pace of file calls had one label | They are two findings |
| More output by one rank was a stall | A rank above its peers in a rare region has only delays, which have no count | Delays in every visit of a region that is visited more or less often are that rank's work |
| Slower `transfers`, beside a slow rank that was the only change | Calls also grow when work hides less of a transfer, or a polling rank oversleeps, and they shared the price | Unless some transfer is seen to be slower, they are taken back last, and cost only what is left. A hidden transfer has no time in the trace, so the test builds both twins |
| "2.1% less" compute, for 26% more iterations that were each quicker (63000035) | The same work in more pieces gives the same rows | The figures stay what was measured. A note gives the other reading with its size, and the test builds both twins |

The tests are in `cli/tests/cli/like_work.rs` and `diff.rs`. The tester's scripts showed the first three rows on 0.5.0. The cost was not measured: each is one more pass over the summaries.

## What was still open in 0.6.0

On the judge's fresh pairs 63000000..63000299, 223 of 241 with changes have 90% of the price on the right causes, before the fix of `transfers` and after. None of 59 clean pairs has a finding.
That fix mends 61000030 and 61000083. Its first version compared ratios of transfers, and took 12% of 2 us for a slower network.

Of the seven misses in the first 150, one is the last row's. Four have opposite changes, which the judge [prices otherwise](../diff.md#the-judge). Two have a small finding of slower or quicker calls
that were measured so, but are no cause (63000053, 63000145). 
One node's links can also be called `transfers` on that node (63000283). The real recordings in [the journal of `diff`](../diff.md#real-runs) were not made again.

## How that was closed

[The design](../diff-common-steps.md#calls-that-only-waited) has the numbers.

- **Fixed.** Calls with no slower flight give their price to the work that uncovered them (63000053, 63000145, 63000154), and name no links (63000297). A node at one end of all slower flights is named (63000283).
  The tests are `links::calls_that_only_waited_for_another_change_are_no_cause` and `links::a_node_at_one_end_of_all_slower_flights_is_named` in `crates/diff`.
- **Both readings.** A transfer that was hidden in one run may also have changed, and a note says what part of the price that would be.
  Where calls changed on some ranks and no flights single out a node, the finding stays `transfers` on those ranks, and a note gives both readings: a node's links, or the network.
  That is a true, narrower sentence. It does not name the node: in 63000285 the slow links show only in a collective, on two other ranks.
