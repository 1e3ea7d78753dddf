# A restored cluster met the voters that came after its backup (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Three machines were restored, and two that had been added since were started on their old folders. If those came late, the
logs were spliced: servers listed different traces, and confirmed ones were lost. If all started together, the restore was undone.

**Cause.** Both histories went on from one entry, and gave the same terms and indexes to different entries. Raft took them for one.

**Fix.** A server that has not joined says whose log it has. A leader that does not list it, and shares two voters with that log, confirms its
majority and has it drop the log. It then joins as a new server does.

**Undone.** Voters in copied folders that found no leader skipped to a term that followed from the clock, so that the other history's log never
counted as the newer. A backup that was only tried then outranked the real cluster: [tried-backup-wins](bug-tried-backup-wins.md). A new reign, as for a
take-over, would do the same harm. A folder cannot tell a trial from a restore, so a cure needs the operator's word.

**Left.** The fix works only if the restored cluster has a leader when the later servers come. If they answer as the restored ones start, their newer
log wins, which is also how a cluster with old disks catches up. That holds at a later restart of all too, and then loses what the restored cluster has
confirmed, or splices the logs. The manual says to empty those folders.

**Test.** `restores::voters_that_came_after_a_backup_...` in `crates/control`. It failed before. Its case with a restart of all is now an expected failure.

**Cost.** A forgotten voter that returns is sent the log anew.

**Expected failures.** `tests/known_issues/cluster/restore-meets-later-servers.py`, and `restore-meets-later-servers.restart.py` beside it.
