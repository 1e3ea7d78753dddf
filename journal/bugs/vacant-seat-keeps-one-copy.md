# A vacant seat left confirmed changes on one disk (closed)

**Found** by a developer (a model) while reproducing three reports on vacant seats, by a tester of the operator's tools (a model) that had not written the code. Those reports were lost, so this may not be one of them.

**How it showed,** in simulation. Of three servers on two machines, the voter that had a machine to itself started without its volume. The other voter [went on for both](wipe-beside-down-voter.md),
for as long as that lasted. Once its own folder was lost and the volume was back, the cluster went on from the older log, without a confirmed trace.

**Cause.** The leader chose voters as if the vacant seat were a voter that is down, which keeps its vote unless another machine can take it. But that seat agrees to everything, and stores nothing.

**Fix.** It goes at once to any server that is up, also on the leader's machine.

**Test.** `seats::a_vacant_seat_goes_...` in `crates/control`.

**Cost.** A voter whose volume returns within seconds has to be given its vote again. That was not timed.
