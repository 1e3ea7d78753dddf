# An early snapshot hides a deleted job from the quota (open)

**Found by** testers (models) that had not written the code.

**Showed as** 30 MB on disk, and 31 kB in the quota.

**Cause.** A snapshot keeps all of its job's chunks from being freed, and counts only its own.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/snapshot-hides-job-from-quota.py`.
