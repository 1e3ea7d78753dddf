# `diff` paired unrelated regions

**Found by** a tester (a model) that had not written the code. The bug came in after 0.5.0, and was never released.
`run/ice/solve` went and `run/chem/solve` came, and `diff` said that `solve` took 300% longer.

**Cause.** `renames.rs` paired paths by their ends alone.

**Fix.** Such paths pair only if a parent was renamed, added or removed, or if they take about as long.

The test is `like_work::namesakes_under_parents_that_both_runs_have_are_other_work` in `crates/cli`.

**Cost.** Not measured. Each region that only one run has gets a profile. A region that both moves and changes its time is told as work that went and work that came.
