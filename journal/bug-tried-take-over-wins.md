# A folder that was taken over outranks a cluster that never knew of it (open)

**Found by** the developer of the fix of [tried-backup-wins](bug-tried-backup-wins.md), by reading.

**Shows as** lost traces. One folder of a backup is tried with `--take-over`, and later started beside the real cluster. That drops its logs for the trial's.
A restore meets the same, if a later server keeps a folder from after a take-over that one of the backup's voters never joined.

**Cause.** A take-over is an operator's word that the other voters' history is over, and holds also if those were only cut off and went on.

**Tried.** [Telling a restore by its voters](bug-restore-past-a-take-over.md) works only where all of them had joined the take-over. A lone folder that was tried is, byte for byte,
a survivor that was taken over. Refusing it whenever the others have confirmed something since would undo each take-over beside a majority that was cut off, which
`histories::servers_that_outlive_a_take_over_...` rules out.

**Expected failure.** `tests/known_issues/cluster/tried-take-over-wins.py`.
