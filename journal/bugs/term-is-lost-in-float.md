# After a take-over, metrics showed no elections

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Four terms read as one, near 7.7e18. It was in no release.

**Cause.** A take-over puts the time into the upper half of the term, and Prometheus keeps 53 bits.

**Fix.** The terms show their lower half, and `raft_log_take_over` the upper.

**Test.** The test of a take-over in `crates/cli/tests/cli/restores.rs` checks that each figure of Raft can rise by one.

**Cost.** Choosing who takes over compares three figures for two.
