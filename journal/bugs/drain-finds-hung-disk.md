# A drain beside a disk that nobody knew to hang stopped all changes (closed)

**Found by** a tester of the cluster (a model) that had not written the code. 0.5.0 has it too.

**How it showed.** Of three servers, one follower's sync hung and the other was drained. If the drain came within 5 s of the first hung write, or an election followed it, every later change got 503.

**Cause.** Only probes told the leader of a stalled log, after 5 s, and a new leader knew of none. So it began a change of voters that needed the hung disk to commit.

**Fix.** A change begins only once a majority of the new voters holds the leader's last entry.

**Test.** `full_disks::a_drain_whose_own_entry_...` in `crates/control`.

**Cost.** A change of voters waits for that entry first. Not timed.
