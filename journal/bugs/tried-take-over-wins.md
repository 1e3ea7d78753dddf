# A folder that was taken over outranked a cluster that never knew of it (closed)

**Found by** the developer of the fix of [tried-backup-wins](tried-backup-wins.md), by reading.

**How it showed.** One folder of a backup was tried with `--take-over`, and later put in the place of a lost one. The real cluster dropped its logs for the trial's, and lost traces.

**Cause.** A take-over is an operator's word that the other voters' history is over, and that word went with every copy of the folder.

**Fix.** An only voter whose folder was moved or copied, and that has not led since, outranks no log from before its take-over. The two count as [two histories](tried-backup-wins.md),
and once it has met the other it does not lead [until it is restarted](refused-take-over-wins-later.md). `--take-over` gives the word again.

**What did not work.** Sparing only logs with a client's change that the trial lacks. Three servers that started together then still did not recover. By reading, a voter that had missed
the change gave way, and then outranked its peer.

**Left, and why no server can close it.** A tried folder that first leads in its new place, because it has `--take-over` again, or no `--join` and no voter in reach, is a survivor that was taken over and moved.
Disks, command lines and messages are the same, and there the voters that return must give way: see `partings::a_survivor_that_is_moved_...`. So is a folder that was tried in its server's own place.

Also left, with no fix tried: a trial that other servers joined. And a restore meets the same, if a later server keeps a folder from after a take-over that [one of the backup's voters never joined](restore-past-a-take-over.md).

**Test.** `partings::a_folder_that_was_tried_with_a_take_over_...` in `crates/control`, on 3, 5 and 7 servers that run on or restart. It failed before.

**Cost.** A real take-over's lone survivor that is moved while a voter from before runs answers 503, or is ended if those have a majority, until they are stopped and it gets `--take-over` again.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. A trial needs `cluster recover`, which gives it another cluster id. The real cluster counts such a folder as a wiped one.
The test is `founding::a_tried_folder_in_a_lost_ones_place_...` in `crates/control`.
