# A restart beside a dead voter (closed, after the first seconds)

**Found by** the project's own records, and shown on real processes by a tester of faults (a model) that had not written the
code.

**How it showed.** Of three voters one was dead and a second restarted. It answered 503 with no cause until the third
returned.

**Cause.** The restarted one cannot tell its disk from an old copy. If it is one, the dead voter may hold the only copy of a
confirmed entry, and the two cases look the same to both survivors. So no fix can answer here and stay right.

**Fix.** The 503 names that cause and the cures, and the admin can still see the server's metrics and what it last knew. Four
machines avoid the wait.

**Test.** `reach::a_restarted_voter_that_waits_...` in `crates/control`, and `restores::a_survivor_shows_its_log_...` in
`crates/cli`.

**Cost.** None.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. The dead third loses its vote after 4 s, and the other two then restart without it. Before that the 503 stays, with its cause.
The test is `founding::three_servers_go_on_...` in `crates/control`.
