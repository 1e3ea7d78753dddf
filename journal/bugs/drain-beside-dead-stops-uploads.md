# A drain beside a dead machine stopped all uploads and runs

**Found by** two testers, of the core and of the operator's tools, each (a model) that had not written the code.

**How it showed.** Of three machines one was dead, and a drain of another was accepted. It never ended, and neither `forget` nor a restart undid it.

**Cause.** The dead machine counted as one that stays, and `forget` did not look at drains.

**Fix.** A drain that would leave one machine up is refused. A `forget` that leaves one machine ends the drains of servers that are up.

**Test.** `no_drain_and_no_forget_leaves_a_cluster_that_can_save_nothing` in `crates/control`. An older test began with the drain that is now
refused, so it drains before the other server goes down.

**Cost.** With three machines, none can be drained while another is down. If one dies during a drain, uploads and runs wait until it returns or is
forgotten.
