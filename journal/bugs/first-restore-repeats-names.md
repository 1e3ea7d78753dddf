# Some first restores still gave a lost run's name again

**Found by** a tester of [the skip of runs' names](ids-come-back.md) (a model) that had not written it.

**How it showed.** The next run got a lost one's name if the backup was of 0.3.0, was restored with `--take-over`, or the cluster had been moved or taken over since. The manual denied that.

**Cause.** A folder of 0.3.0 does not note where it was, the flag turned the skip off, and every skip went to the same next million.

**Fix.** The skip is random, and is made with the flag too. A backup of 0.3.0 looks like any folder that is upgraded, and stays part of that open bug.

**Test.** `restores::each_restore_or_take_over_...` in `crates/control`. It failed before.
