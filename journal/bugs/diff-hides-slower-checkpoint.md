# `diff` hid a slower checkpoint

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
With 100 steps against 101, one checkpoint took 9.5 s for 5. The run was 45% longer, and `diff` said 0.1%.

**Cause.** `once.rs` took it out of both runs, since it had not doubled.

**Fix.** It has [the same weight in both](diff-hides-slower-output.md).

The test is `like_work::rare_work_that_got_slower_counts_whatever_the_numbers_of_steps` in `crates/cli`.

**Cost.** Not measured. No pass was added.
