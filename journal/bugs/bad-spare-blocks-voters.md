# One bad spare stopped every change of voters

**Found by** a tester of recovery (a model) that had not written the code.

**How it showed.** Two voters died, and one of two spares could not write. The good one never got a vote, and a third death
ended the service.

**Cause.** No change was made while any newcomer was late.

**Fix.** The voters are chosen again among those that have the log. The late one stays a learner, and is tried again.

**Test.** `reach::a_spare_that_cannot_write_...` in `crates/control`, which fails under the old rule.

**Cost.** None. The change still waits 5 s for the late one.
