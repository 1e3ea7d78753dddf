# A restart beside a disk that has just hung stops three servers (open)

**Found by** a tester of the cluster (a model) that had not written the code. 0.5.0 has it too.

**How it shows.** One follower's sync never returns. If the leader restarts within the minute for which that follower keeps its seat, every change gets 503, though two sound servers are up. If the other follower restarts, the stop ends with that minute.

**Cause.** A restarted voter of three needs to hear where both other logs end, and a log says that only once it is written. After the leader's restart, nothing can commit the hung voter's unseating.

**Tried.** Unseating after 5 s makes the window that short. But then [one slow write and a death](bug-slow-write-unseats-a-voter.md) stop the cluster even after the disk is well again, which 0.5.0 survives. So the minute was kept.
Answering with what the log had last written was not tried: a restarted voter's safety rests on that answer, and on a fence that has to be written.

**Expected failure.** `tests/known_issues/cluster/restart-beside-hung-disk-stops-cluster.py`.
