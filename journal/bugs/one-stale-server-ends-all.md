# A server that hung through a restore ended the restored ones

**Found by** a tester of the cluster (a model) that had not written the code, in the fix of [tried-backup-wins](tried-backup-wins.md). No release had it.

**How it showed.** Three machines were restored while a fourth, added since, hung. When that woke, the three ended over "two histories", with a cure that would have emptied them.

**Cause.** Having joined once since its start counted as having a majority.

**Fix.** Only a leader ends another server, and only after a majority has answered it since it met that server's history.

Three more faults showed once the loser no longer ended at the first contact:

- The proof of a parting could vanish with the winner's next commit. Servers now keep it while they run.
- A connection that was older than the parting carried the other history's changes to a follower. A voter now checks the history in each such reply.
- A voter could take the other history's leader, in a term that its own cluster never reached. While two histories meet, it believes only its own log.

**Not covered.** A server that was added after the backup and runs on has no majority, but does not end. Restart it, and it joins. Servers without a vote have no log to compare.

**Test.** `partings::a_server_that_ran_on_through_a_restore_...` in `crates/control`.

**Cost.** A refused server ends a second or two later. A voter's news of the catalogue is up to about 300 bytes larger, by its fields' sizes. Time was not measured.
