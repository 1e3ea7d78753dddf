# Servers that outlived a take-over never found its heir at a new address

**Found by** the test of [two-take-overs-share-answers](two-take-overs-share-answers.md), which hung in 13 of 40 runs on a busy machine, and in 24 of 24 that shared one core.

**How it showed.** A server took over at a new address while others were cut off. When its probes reached them they gave up their logs, and then stayed unready.

**Cause.** A probe names its leader's address, but that never replaced one that was known. They learned it only if the heir happened to greet them.

**Fix.** A probe's address is tried too, and believed once the leader answers there.

**Test.** `restores::servers_that_outlive_a_take_over_find_its_heir_...` in `crates/control`, and the test that hung. On one or two shared cores that one then passed 67 of 70 times.
The other three had not ended after 300 s, and left no logs. A checker (a model) that had not written the code met such a hang once in 96 runs, 24 to a core, and it was the test's own:
the test told only the later heir where the earlier one was, but that heir's helper had been elected, and only a leader probes. Telling only the follower hung in 4 of 4 runs.
The test now tells both, and passed 96 of 96 runs under that load, one of them with the helper as leader.

**Cost.** None.
