# A folder from a backup that had been tried outranked the real cluster

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A backup of three machines was tried out of the cluster's reach. Later one disk was lost, and its folder was put back from the
tried copy. When the three started together, all listed only the backup's traces.

**Cause.** A trial is a second history, with the same terms and indexes for other entries. Raft took whichever had had more elections.

**Fix.** Each start of a leader already put a random tag on its entries. A log now keeps the tags of its last 4,096 leaders, and notes the last entry that it
saw committed by that entry's own leader. By Raft's rules every log that ends later has that entry. Where one lacks it, or has another tag for the same leader,
the two have parted. They then refuse each other's connections, greetings and Raft messages, and both keep their logs. A side that has most of the other's voters
goes on, as if the others had been wiped, and they end with an error. If neither has, both answer 503 with the cure.

**What did not work.** Skipping terms at a restore made every trial win: see [restore-meets-later-servers](restore-meets-later-servers.md). Messages name only
the last 8 leaders, and at first that let a history which was further ahead overwrite the other. Now the one that cannot tell asks the sender to judge.

**Not covered.** `--take-over` in a trial is an operator's word, and its folder [wins as any take-over does](tried-take-over-wins.md). Two tried folders of three are a restore.
Trials under earlier releases left no tags. The note of a commit is written with the next entry or after a second, so a history that
lasted less than that [may not show it](trial-beats-brief-history.md).

**Tests.** `partings::a_tried_folder_is_refused_...` and `two_histories_without_a_majority_...` in `crates/control`. They fail with the comparison turned off.
`a_trial_that_was_cut_short_...` kills the trial as its change is confirmed. A follower that had stored no note by then, and whose log is behind, rejoins the real cluster. That was seen once in 768 trials, and is allowed only where the real cluster has restarted.

**Cost.** One more synced write on each voter, a second after a burst of changes. Each Raft message and greeting carries up to about 300 more bytes, by its fields' sizes.
The log's file and snapshots have a new part. Time was not measured.
