# A restored cluster met the voters that came after its backup

**Found by** a tester of the operator's tools (a model) that had not written the code. Another such tester found
[the same with no added server](restore-over-keeps-later-log.md).

**How it showed.** Three machines were restored, and two that had been added since were started on their old folders. If those came late, the
logs were spliced: servers listed different traces, and confirmed ones were lost. If all started together, the restore was undone.

**Cause.** Both histories went on from one entry, and gave the same terms and indexes to different entries. Raft took them for one.

**Fix.** Once the restored cluster has committed anything, the two logs [are told apart](tried-backup-wins.md), also at any later restart. Before that, a voter
refuses a server that it does not know as a voter and that is ahead, for as long as most of its own voters answer and none has what that one has committed.
A majority of them once held it, so they were put back together. The restored leader confirms its majority, and has the later servers drop their logs and join as new ones do.

**Undone.** Voters in copied folders that found no leader skipped to a term that followed from the clock. A backup that was only tried then outranked the real cluster.

**Not covered.** A backup of a single voter is one old disk, and gives way to later voters unless a client has changed it: [old-disk-leads-alone](old-disk-leads-alone.md).
Later voters that have a majority without the restored ones are still the cluster, and those catch up if they meet it before they have a leader.

**Tests.** `restores::voters_that_came_after_a_backup_...`, `partings::a_restore_holds_...` and `partings::a_log_that_a_restore_left_...` in `crates/control`.
They fail with the comparison turned off.

**Cost.** A forgotten voter that returns is sent the log anew. Of three voters, if one has an old disk and another was down while the cluster grew, both wait for the third.
