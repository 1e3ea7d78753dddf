# Runs that waited for a dead server's memory kept every slot

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** Of seven servers only one had the room for a wide trace's runs, and it died. Eight such runs kept another user's tiny run and import waiting, beside six idle servers.

**Cause.** A job whose attempt fails for a passing cause tries again in its slot, however often.

**Fix.** From its eighth attempt on, a job that fails twice in a row for one cause goes to the end of the queue if others wait there. That holds for any cause.

**Test.** `runs_that_keep_failing_for_one_cause_give_up_their_slots` in `crates/control`.

**Cost.** Such a job waits for those that were queued. It keeps what it has saved.
