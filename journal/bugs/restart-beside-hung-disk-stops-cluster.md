# A restart beside a disk that has just hung stopped three servers (closed)

**Found by** a tester of the cluster (a model) that had not written the code. 0.5.0 has it too.

**How it showed.** One follower's sync never returns. If the leader restarts within the minute for which that follower keeps its seat, every change gets 503, though two sound servers are up. If the other follower restarts, the stop ends with that minute.

**Cause.** A restarted voter of three needs to hear where both other logs end, and a log says that only once it is written. After the leader's restart, nothing can commit the hung voter's unseating.

**Tried.** Unseating after 5 s makes the window that short. But then [one slow write and a death](slow-write-unseats-a-voter.md) stop the cluster even after the disk is well again, which 0.5.0 survives. So the minute was kept.

**Fix.** A log that has not ended its write within 1 s answers with what it last wrote. Nothing later has been confirmed or sent, so to the others it is as if those entries were still on their way to it.
A fence must still be written, so where one is needed, such a voter counts as silent. That takes a third fault.

**Wrong guess.** That what the log has in memory would do, being an upper bound. It is safe, but `voters 7` found that a leader with a full disk has entries there which it never sent. They became a floor that nobody could reach.

**Test.** `voters` in `crates/seeded` hangs, slows or fills one voter's disk up to 15 s before, or 2 s after, a restart, a drain or a join.
