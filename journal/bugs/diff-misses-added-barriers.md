# `diff` found no cause where barriers were added

**Found by** a tester (a model) that had not written the code.

**Showed as** 3.4% slower and "No cause of that was found", after six barriers a step were added to work that scatters.

**Cause.** Only the calls' own time was priced, and a replay keeps their order.

**Closed: fixed.** Summaries keep each region's waiting. Added calls get what the replays leave, up to the waiting that the run gained: 1.098 of 1.098 ms. The price is marked `~`. See [the design](../diff-common-steps.md).

**Test.** `order::added_barriers_cost_the_waiting_that_they_bring` in `crates/diff`.
