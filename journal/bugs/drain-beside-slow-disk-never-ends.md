# A drain waited, unexplained, for as long as a slow voter lagged (closed)

**Found by** a tester of the cluster (a model) that had not written the code.

**How it showed.** Of three servers, one follower takes 1 s for each sync, a client makes 100 changes a second, and the other follower is drained. It keeps its vote and does not exit, and `cluster status` lists no problem.
Nothing is lost and no call fails. Without the changes the drain takes 4 s.

**Cause.** [A change of voters now waits](drain-finds-hung-disk.md) until most of the new ones hold the last entry. A follower takes 64 entries a sync, so this one never does, and no probe calls it stalled.

**Fix.** A message to a follower has all entries that have gathered, up to 1 MiB. So a disk holds any entry after two writes, and the change waits for two of the longest that count as sound, 5 s each.
One that takes longer is stalled, and `cluster status` names it. The drain above ended after 5 s on real processes, and changes paused for at most 3 s.

**Test.** `voters 3` in `crates/seeded`, among others.

**Cost.** Once the drain has left two voters, each change waits for the slow disk.
