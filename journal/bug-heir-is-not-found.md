# Servers that outlived a take-over never found its heir at a new address

**Found by** the test of [two-take-overs-share-answers](bug-two-take-overs-share-answers.md), which hung in 13 of 40 runs on a busy machine, and in 24 of 24 that shared one core.

**How it showed.** A server took over at a new address while others were cut off. When its probes reached them they gave up their logs, and then stayed unready.

**Cause.** A probe names its leader's address, but that never replaced one that was known. They learned it only if the heir happened to greet them.

**Fix.** A probe's address is tried too, and believed once the leader answers there.

**Test.** `restores::servers_that_outlive_a_take_over_find_its_heir_...` in `crates/control`, and the test that hung. On one or two shared cores that one then passed 67 of 70 times.
The other three, all in the first batch, had not ended after 300 s. Where they stood was not recorded.

**Cost.** None.
