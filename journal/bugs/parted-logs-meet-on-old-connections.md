# A voter follows another history over a connection that outlasted two rollbacks (open)

**Found by** a test that was written for [lost pins](lost-pin-lets-trace-expire.md), in the simulation. It was not tried on real processes.

**How it shows.** Three voters of five confirm a change. Two of them are rolled back, and go on with the other two while the third is cut off for a few seconds. That loses the change, as the manual says. But when the third returns, it is not refused. It takes the new leader's entries over its own confirmed ones, so its catalogue differs from the others', and a debug build fails an assertion of Raft's. Restart that server on an empty `control/`.

**Cause.** Logs are compared only as a connection opens (`control/src/gate.rs`), and its connections to the two that ran on are still open. That may not be all: with those reset, one seed still had two catalogues of one version, which was not traced.

**No fix has been tried yet.** The likeliest has a voter refuse to give up an entry that it has applied, and close its connections.

**Expected failure.** `scenarios::expiry::a_voter_whose_connections_outlast_…` in `crates/control`.
