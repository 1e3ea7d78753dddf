# A folder from a backup that had been tried outranked the real cluster (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A backup of three machines was tried out of the cluster's reach. Later one disk was lost, and its folder was put back from the
tried copy. When the three started together, all listed only the backup's traces.

**Cause.** The first fix of [restore-meets-later-servers](bug-restore-meets-later-servers.md) had restored voters skip to a term of about 1.8 billion.
So the trial's log counted as newer than any of the real cluster's.

**Fix.** The skip is undone. It was never released.

**Left.** A trial is still a second history. Its log can win if the real cluster has had no more elections since the backup than the trial had: the finder
saw that in one of two runs of the code before the skip. The manual now says to delete a tried copy.

**Test.** `restores::a_folder_from_a_backup_that_was_tried_...` in `crates/control`. It failed before.

**Cost.** More of restore-meets-later-servers is open again.

**Expected failure.** `tests/known_issues/cluster/tried-backup-wins.py`.
