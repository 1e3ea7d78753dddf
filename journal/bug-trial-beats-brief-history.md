# A tried folder can replace a history that lasted under a second (open)

**Found by** a checker of the fault tests (a model) that had not written the code, in simulation. It was not tried on real processes.

**Shows as** a lost trace. Three servers start after a backup, confirm a trace as soon as one is ready, and are all killed at once. At their next start one has the folder of
a trial of that backup, with more elections. In 7 of 600 tries the trial's catalogue won.

**Cause.** [Two histories](bug-tried-backup-wins.md) are told apart by a note of what was committed, which a voter writes with its next entry or after a second. By reading: if neither voter that
is left has stored one since the backup, their entries look like those of a leader that never had a majority, and Raft replaces them.

The same holds for the tried folder: in 1 of 768 trials that were killed as their change was confirmed, a follower's was not refused, and rejoined. That one did not hold the change.

**Tried.** Nothing, for lack of time. Writing a leader's first note at once would only narrow the gap. To close it, a leader would confirm nothing until a majority has stored that note.

**Expected failure.** `partings::known_issues::trial_beats_brief_history` in `crates/control`.
