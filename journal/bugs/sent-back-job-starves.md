# A run that once found no room waited behind its user's later runs

**Found by** a tester of [the fix of the stopped queue](oversize-build-stops-queue.md) (a model) that had not written it. It was in no release.

**How it showed.** No further try in 47 s, while a dozen later runs of the same user were published, beside another user's build that could never fit.

**Cause.** Jobs that were sent back came after all others, however late those arrived. Among themselves they went by their owners' turns, so each
new job of the owner put the hopeless build first again.

**Fix.** A job that was sent back takes its turn like a new one of its user's. If the disks have no room for it beside the
running jobs, it keeps nobody behind it waiting.

**Failed attempt.** Putting it after all that were waiting and before all later ones [ended the users' turns](sent-back-job-ends-turns.md).

**Test.** `a_run_that_found_no_room_gets_its_turn_in_a_queue_that_never_empties` in `crates/control`. The tester's script now gets the result after one later run.

**Cost.** A new job may wait for one try of each job that was sent back before it. A job that needs more disk than is free starts only when nothing else runs.
