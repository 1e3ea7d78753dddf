# A restore on one server waits a minute (open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** a founded cluster, 60 s of waiting, and a failure that does not name `--alone`. Nothing is lost, and it resumes once a second server runs.

**Cause.** The restore founds its cluster with the restore begun, so the check for a second machine never runs.

**No fix was tried.**

**Expected failure.** `tests/known_issues/cluster/restore-on-one-server-waits.py`.
