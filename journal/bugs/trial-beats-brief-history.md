# A tried folder could replace a history that lasted under a second

**Found by** a checker of the fault tests (a model) that had not written the code, in simulation. It was not tried on real processes.

**How it showed.** Three servers started after a backup, confirmed a trace as soon as one was ready, and were all killed at once. At their next start one had the folder of
a trial of that backup, with more elections. In 7 of 600 tries the trial's catalogue won.

**Causes.** [Two histories](tried-backup-wins.md) are told apart by a note of what was committed, which a voter wrote only with its next entry or after a second.
And a voter that saw no parting, since it had no such note or no entry since the backup, was counted by both sides for their majority.

**Fix.** A leader that has not joined since its start confirms nothing, and so lets nobody join, until most voters have stored a note of its commit. A voter counts for a side only if
the two share entries that the other side does not hold.

**What did not work.** The note alone: the trial still won, beside a voter that lagged.

**Not covered.** A backup that was copied from running servers, which the manual rules out. If all are killed within a second of that copy, the last change may still have no note.
A voter from before the parting still counted against a history that had had eight leaders since, which was [fixed later](untouched-folder-backs-the-trial.md).

**Tests.** `partings::a_trial_does_not_beat_...` and `a_folder_from_before_two_histories_parted_...` in `crates/control`. Both failed before. The first's case passed on 6,000 other seeds.

**Cost.** Each join at a cluster's start takes one more round trip and synced write, until the leader has joined. One real folder, one tried and one untouched now answer 503 until an operator chooses.
