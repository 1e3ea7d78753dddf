# A restored cluster met the voters that came after its backup (partly open)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Three machines were restored, and two that had been added since were started on their old folders. If those came late, the
logs were spliced: servers listed different traces, and confirmed ones were lost. If all started together, the restore was undone.

**Cause.** Both histories went on from one entry, and gave the same terms and indexes to different entries. Raft took them for one.

**Fix.** A server that has not joined says whose log it has. A leader that does not list it, and shares two voters with that log, confirms its
majority and has it drop the log. It then joins as a new server does. And voters in copied folders that find no leader skip to a term
that follows from the clock, so that the other history's log never counts as the newer.

**Not taken.** A new reign, as for a take-over, would let a backup that is only tried make the running cluster drop its logs.

**Left.** If the later servers answer as the restored ones start, their newer catalogue wins. That is also how a cluster with old disks catches up,
and to prefer the older one would lose confirmed changes without anyone's word. The manual now says to empty those folders. Folders that were rolled
back in place are not known to be copies, so they skip no terms, and are safe only if they have a leader when the later servers come.

**Test.** `restores::voters_that_came_after_a_backup_...` in `crates/control`. It failed before.

**Cost.** `raft_term` jumps to about 1.8 billion after a restore, or a move of all folders. A forgotten voter that returns is sent the log anew.

**Expected failure.** `tests/known_issues/cluster/restore-meets-later-servers.py`.
