# Voters that are rolled back together forget (open where no witness is left)

**Found by** testers (models) of [ids that came back](bug-ids-come-back.md).

**How it shows.** The voters' devices are rolled back to snapshots together. Later changes are gone without a word, and run names are given again.

**Who could know better.**

| Witness | Outcome |
|---|---|
| A voter that was not rolled back | Its log is the floor of the others, so nothing is lost. That held already, and now has a test. If it is away just then, its log and theirs later refuse each other |
| A server without a vote, which has the catalogue in memory | **Fixed.** It was never asked. A voter with the longest log now asks such servers before it votes, unless a voter is at work. If one is ahead, the voters wait, and `cluster recover` takes that one's catalogue |
| Packs that were not rolled back | They stay on disk, under ids that are never given again. They hold no names or owners, so no catalogue follows from them. **Names are fixed:** a server that starts with a run beyond the catalogue's last logs a warning, and has the numbers skip |
| A client's `Ripplecast-Version` | It shows the rollback only until the cluster has made as many changes again, and any client could claim it. So it cannot be allowed to stop a cluster |

**Why the rest cannot be fixed.** If every server is rolled back, each disk is bit for bit what it was at a power loss at that moment. A restart after a power loss must go on by itself,
so this one does too, and the later changes exist nowhere. Only random run names after every start would keep names apart, which would end `run-1`, `run-2`.

A second reader (a model) checked this. The argument holds for whole disks, but the expected failure rolled back only the logs, and left packs that knew better. That case is now fixed, and the expected failure removes them too.

A third reader (a model) found that it proves only the loss of the changes, among which may be a pin, while expiry stays on. Giving names again is a choice: every start of all voters could skip run numbers at random, as a recovery does.
That was not built. Names would jump by millions at each power loss, and the about 1,700 skips that an id has room for would be used up, after which recoveries would give names again.

**Tests.** `restores::logs_that_were_all_rolled_back_…` in `crates/cli`. `old_disks::voters_that_were_rolled_back_together_...` and `one_voter_that_was_not_rolled_back_...` in `crates/control`.
**Expected failure.** `tests/known_issues/cluster/rolled-back-voters-forget.py`.

**Cost.** When all voters start together, those with the longest log read it once more, and wait up to 0.5 s for servers that are silent. That was not timed.
