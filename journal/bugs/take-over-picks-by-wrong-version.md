# The measure for a take-over counted what was never written

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A voter whose writes failed showed the same `catalogue_version` as a sound one. Taking over with it lost a
trace and a revocation.

**Cause.** The metric was that of the copy in memory.

**Fix.** While a write of the log has been failing for a second, the metrics come from the file. The manual now picks by
`raft_log_term` and `raft_log_index`, and has the other survivors run, so that a take-over by the wrong one is refused.

**Test.** `histories::a_voter_that_cannot_write_shows_...` in `crates/control`.

**Cost.** None on a sound disk.
