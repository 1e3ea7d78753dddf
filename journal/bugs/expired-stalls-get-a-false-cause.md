# After expiry, `diff` gives half of two stalls to a false cause (open)

**Found by** a tester (a model) that had not written the code.

**How it shows.** Two ranks stalled in different steps, for 30 ms a step in all, and `diff` says so. Once the trace has expired it gives them 15 ms, and 14.62 ms to "42 ranks made 5.0% fewer calls in output". The other job is the same program with more steps.

**Cause,** by reading. Without events there is no replay, and a finding's price is then that of one rank. `diff/src/waiting.rs` lets a small change in a count of calls take what is left. Why the counts differ, 19 against 20, was not traced.

**Not tried yet.** Price stalls in different steps by their sum, which the summary's step times bound, and leave the rest unexplained.
