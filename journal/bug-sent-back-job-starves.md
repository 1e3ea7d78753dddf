# A run that once found no room waits behind its user's later runs (open)

**Found by** a tester of [the fix of the stopped queue](bug-oversize-build-stops-queue.md) (a model) that had not written it.

**Shows as** no further try in 47 s, while a dozen later runs of the same user are published, beside another user's build that can never fit.

**Cause,** by reading. The queue orders jobs that were sent back by their owners' turns before their tickets, so each new job of the owner
puts the hopeless build first again.

**Tried.** Nothing yet. Among such jobs the ticket alone should decide.

**Expected failure.** `tests/known_issues/cluster/sent-back-job-starves.py`.
