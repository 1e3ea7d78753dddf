# `diff` called rare output a stall

**Found by** a tester (a model) that had not written the code.

**Showed as** "in the old run, rank 0 stalled for 399 ms", where output was written 12 times in place of twice.

**Cause.** The loss table keeps what one rank does once or twice as delays, and what it does more often as steady time.

**Closed: fixed.** `own_work.rs` makes both steady time before the runs are compared. The one finding is more output on rank 0. See [the design](../diff-common-steps.md).

**Test.** `lengths::one_ranks_output_is_its_work_however_seldom_it_comes` in `crates/diff`.
