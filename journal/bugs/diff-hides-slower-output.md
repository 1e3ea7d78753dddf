# `diff` hid slower output

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
With 100 steps against 105, ten writes took 1.9 s each for 1.0. `diff` said 0.3% more, and `--max-slowdown` passed.

**Cause.** `once.rs` took the long steps that both runs have out of both, even if they had nearly doubled.

**Fix.** Nothing leaves the longer run. The shorter one keeps the share that gives those steps the same weight in its mean step. So the answer comes close to that for equal runs as their lengths do.

The test is `like_work::rare_work_that_got_slower_counts_whatever_the_numbers_of_steps` in `crates/cli`.

**Cost.** Not measured. No pass was added. A long first step now thins out the percentage of a slowdown, as it does in runs of equal length.
