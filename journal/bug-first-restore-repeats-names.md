# Some first restores still gave a lost run's name again

**Found by** a tester of [the skip of runs' names](bug-ids-come-back.md) (a model) that had not written it.

**How it showed.** The next run got a lost one's name if the backup was of 0.3.0, was restored with `--take-over`, or the cluster had been moved or taken over since. The manual denied that.

**Cause.** A folder of 0.3.0 does not note where it was, the flag turns the skip off, and every skip goes to the same next million.

**Fix.** None in the code. These cases are part of that open bug, and the manual lists them. A random million would cover the last, and was not tried.

**Test.** None of its own. That bug's expected failure shows the same symptom in an embedded home.
