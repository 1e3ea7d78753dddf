# A replacement that joined early left a dead server needed for good

**Found by** a tester of the store (a model) that had not written the code.

**How it showed.** `under_replicated` never reached 0 and partial seals got 503, though every chunk had three copies.

**Cause.** Every server began in doubt, no doubt ends while a server is needed, and none is covered while there is doubt.

**Fix.** The catalogue tells a first start from a restart. A first start casts no doubt, and nor does a restart of a server that joined after the needed one went down.
A server that has been down since before a trace was made does not count for that trace at all.

`--partial` seals and uploads no longer wait for a needed server after an older one's restart, unless it is [thin](power-loss-stalls-open-traces.md).

**Tests.** `custody::a_newcomer_casts_no_doubt_even_after_a_restart` in `crates/control`, and `power_loss::an_import_goes_on_…` in `crates/store`.

**Left.** If an older server restarts before the dead one is covered, that stays needed until it returns or is forgotten. The restarted disk could be an old copy that lacks
what only the two had, and nothing on it can show otherwise: a mark that it has seen the other go down would survive the loss of a pack beside it.
Results and manifests count as saved with two copies, so releasing it would need every run to wait for its slowest disk.
[Withdrawing "thin"](one-lost-store-never-heals.md) does not help, since no note is made for those. The server that stays needed blocks only what it may really hold.
Two narrower ways were thought through, and neither was coded. Covering a server that is not thin is sound only while the cluster has no sealed trace and no run, which helps hardly anyone.
Beyond that, the catalogue would have to know that every blob had three copies before the loss, which takes a count and a commit after every job.

**Failed attempt.** [Trusting restarted servers](power-loss-stalls-open-traces.md) ended the wait, but gave "absent" for an acknowledged chunk and a key two values, so it was undone.

## Closed as a refusal with its cure

The wait is right, and is one of the manual's limits. The status now gives the whole command, with the ids of all needed servers.
`waits::a_machine_that_died_just_before_a_restart_…` in `crates/cli` runs the command that is named, and finds the cluster whole afterwards.
