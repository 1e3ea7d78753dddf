# A first server took the start of its log for the whole

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[old-disk-leads-alone](old-disk-leads-alone.md) had brought it in.

**How it showed.** A first server that had lost its log dropped the one that it was being sent hundreds of times. If its peers fell
silent for 2 s meanwhile it led alone: 404 for a confirmed trace, and a confirmed token that was later unknown.

**Cause.** The log's first entries name the founder as the only voter. Holding just those, it took the leader's next message as proof
of an old copy. It also asked only those voters whether its floor still stood, so silence lowered the floor to its own log.

**Fix.** A server whose log ends below its floor is no only voter, and asks the newest voters that it has heard of. The same could
happen across a restart, which forgets the floor. So an only voter whose last vote went to another waits for a peer with at least its log.

**Test.** `histories::a_founder_that_is_sent_its_log_again_...` in `crates/control`, with and without the restart. It failed before.

**Cost.** A server that stops just as it is made the only voter, before it has elected itself, needs the last leader or
`--take-over` to start. That follows from the design, and was not tried.
