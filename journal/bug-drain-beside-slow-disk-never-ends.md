# A drain waits, unexplained, for as long as a slow voter lags

**Found by** a tester of the cluster (a model) that had not written the code.

**How it shows.** Of three servers, one follower takes 1 s for each sync, a client makes 100 changes a second, and the other follower is drained. It keeps its vote and does not exit, and `cluster status` lists no problem.
Nothing is lost and no call fails. Without the changes the drain takes 4 s.

**Cause.** [A change of voters now waits](bug-drain-finds-hung-disk.md) until most of the new ones hold the last entry. A follower takes 64 entries a sync, so this one never does, and no probe calls it stalled.

**Why that fix stays.** Before it, this drain ended in 9 s, during which all changes stopped, and beside a hung disk they stopped for good. The status should name the voter that lags, which was not built.

**Expected failure.** `tests/known_issues/cluster/drain-beside-slow-disk-never-ends.py`.
