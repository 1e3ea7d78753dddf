# A job that was sent back ended the users' turns

**Found by** a tester of [the fix of its starving](sent-back-job-starves.md) (a model) that had not written the code.

**How it showed.** One user's only run started behind all 104 of another's. It was in no release.

**Cause.** The job that was sent back stood between all earlier and all later jobs, of every user.

**Fix.** It has no place of its own in the order. Only suspects go by their tickets, so that one can make way for another.

**Test.** `users_still_take_turns_after_a_job_was_sent_back` in `crates/control`.

**Cost.** None.
