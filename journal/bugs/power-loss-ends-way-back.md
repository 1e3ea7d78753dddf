# A power loss let one upgraded server take over (partly open)

**Found by** a tester (a model) that had not written the code. One server of three runs the new release, and all three lose power. In 9 of about 115 tries the new release then did the work, and rebuilt the graphs. Back on the old release, status says "Healthy", and `why` and `run` fail with "upgrade this server". `cluster recover` always has that effect. It was not seen in 37 tries with five servers.

**Cause.** `is_gone` in `control/src/catalogue/releases.rs` hands the work over at any instant in which no old server is marked alive. After a power loss, a new leader marks the others down before they enter again.

**Fix.** While a newer release is listed, a leader gives the last server of the working release 5 minutes to come back before it marks it down. Its verdicts then take turns, so that two cannot each pass for the last but one. A recovery decides who works only once all its founders are in.

**Rejected.** Changing `is_gone`. Servers of 0.7.0 apply the same log, and would then hold another catalogue.

**Left.** A leader of the old release makes the same mistake, about itself too, and no upgraded server can stop its commit. The tester's script, which tries 30 power losses, still showed it in 2 runs of 5, and an old server led in the one that was traced. So it ends with the upgrade from this release. CI has no old binary for an expected failure.

**Cost.** If all old servers really are gone, and the upgraded ones are a minority that has most votes, work waits for those 5 minutes. A `cluster recover` that an old server carries out still hands the work over, so name an upgraded one first.

**Tests.** `releases::a_release_keeps_the_work_…` in `crates/server`, and `a_recovery_leaves_the_work_…` in `crates/control`.
