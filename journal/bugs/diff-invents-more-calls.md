# `diff` counted calls that were not made

**Found by** a tester (a model) that had not written the code.

**Showed as** "300% more calls or iterations", where four sums had become blocking and the program made one call fewer.

**Cause.** Calls were counted by those with an edge, and one wait had ended four sums.

**Closed: fixed.** Where the calls that block change far more than all calls, neither number is a cause. No flight is slower, so the cause is `overlap`. See [the design](../diff-common-steps.md).

**Test.** `order::sums_that_now_block_are_not_more_calls` in `crates/diff`.
