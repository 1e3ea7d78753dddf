# Voters that are rolled back together forget

**Found by** testers (models) of [ids that came back](ids-come-back.md).

**How it shows.** The voters' devices are rolled back to snapshots together. Later changes are gone without a word, and run names are given again.

**Who could know better.**

| Witness | Outcome |
|---|---|
| A voter that was not rolled back | Its log is the floor of the others, so nothing is lost. That held already, and now has a test. If it is away just then, its log and theirs later refuse each other |
| A server without a vote, which has the catalogue in memory | **Fixed.** It was never asked. A voter with the longest log now asks such servers before it votes, unless a voter is at work. If one is ahead, the voters wait, and `cluster recover` takes that one's catalogue |
| Packs that were not rolled back | They stay on disk, under ids that are never given again. They hold no names or owners, so no catalogue follows from them. **Names are fixed:** a server that starts with a run beyond the catalogue's last logs a warning, and has the numbers skip |
| A client's `Ripplecast-Version` | It shows the rollback only until the cluster has made as many changes again, and any client could claim it. So it cannot be allowed to stop a cluster |

**Why the rest cannot be fixed.** If every server is rolled back, each disk is bit for bit what it was at a power loss at that moment. A restart after a power loss must go on by itself,
so this one does too, and the later changes exist nowhere.

A second reader (a model) checked this. The argument holds for whole disks, but the expected failure rolled back only the logs, and left packs that knew better. That case is now fixed, and the expected failure removes them too.

A third reader (a model) found that it proves only the loss of the changes, among which may be a pin, while expiry stayed on. [That is fixed.](lost-pin-lets-trace-expire.md) Giving names again was a choice.

**Fix for the names.** A leader that began to vote while no voter was at work, and has not joined yet, first commits a note. The next run then skips 20,000 to 200,000 numbers, by the leader's random tag.
So does an `--alone` server. If the lost time had no such start and under 20,000 runs, no name comes back. Otherwise two histories of 100 runs each share one with a chance of 1 in 900.
Trace ids have had tags all along. Trace names are chosen by users, and may come back as after a delete.

| Rejected | Why |
|---|---|
| A recovery's skip of millions | A gap of a million is how backups and stray packs tell another history, and about 1,700 such skips use up an id |
| Skipping at the start, and not at the next run | A server with a lost run on its disk could no longer tell, and end expiry |
| Skipping by the time since the last change | It is sure only at 1,000 numbers a second, which use up an id in 100 days |
| Skipping in a home | Every command starts its server, and the tutorial of 0.5.0 types `run-3` |

A tester (a model) found that about nine such skips passed for a recovery, so that backups refused their own cluster after an unpin. They now look for a million under one tag, which `backups::keep::a_cluster_that_has_only_restarted_…` tests.

A server that returns with a lost run among the skipped numbers tells it by its tag, and ends expiry as before (`ids::a_lost_run_is_told_…`).

**Permanent ids.** Skipping numbers needs a memory, or luck, and a home has neither. Each run's storage already had the random tag of the leader that admitted it, and a leader's tag is drawn at its start.
So `run-3~1f0c93a7` needs no new state, and two histories share one with a chance of 1 in a billion. Python, the pages and the command's own later calls hold that, and every command takes it.
A tilde cannot be in a trace's name, so no stored name changes its meaning. Replacing `run-3` by it was rejected: people type those, and released programs read the field.

**Closed.** The lost changes are closed as a limit that cannot be removed, by the argument above, and the manual states it. The names are fixed: what a client holds never stands for another run.
A short name that a person has written down still can, in a home, and the manual says so. Runs of releases before 0.4.0 have the tag 0.

**Tests.** `founding::devices_that_are_all_rolled_back_…`, `restarts_in_turn_skip_…`, `old_disks::voters_that_were_rolled_back_together_…` and `one_voter_that_was_not_rolled_back_…` in `crates/control`. `restores::logs_that_were_all_rolled_back_…` in `crates/cli`.
`restores::a_permanent_id_stands_for_no_other_run_…` rolls a home back.

**Cost.** Names have five digits or more after a restart of all. Over four such restarts, with runs between them, can pass a million. A restore of an earlier backup then keeps names apart only by chance, 1 in 40,000 for 100 runs each.
When all voters start together, there is one more commit, and those with the longest log read it once more and wait up to 0.5 s for servers that are silent. That was not timed.
