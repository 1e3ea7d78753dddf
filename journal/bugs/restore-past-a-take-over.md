# One later server undid a restore to before a take-over

**Found by** a tester of the cluster (a model) that had not written the code. 0.3.0 did not have it.

**How it showed.** Three machines were backed up, taken over, and joined by a fourth. After a restore of the three, the fourth made them drop their logs and what they had confirmed since.

**Cause.** A later take-over outranked every other log.

**Fix.** After a take-over a server gets a vote only once it has given up its log. So if all of a log's voters vote in the later history, and most of them run
from before it, they were put back. That now counts as [any other restore](restore-meets-later-servers.md), unless the later voters have a majority without them.

**Not covered.** If one of the backup's voters had no vote in the later history, the restored cluster looks like voters that missed the take-over, and gives way.
See [tried-take-over-wins](tried-take-over-wins.md).

**Test.** `partings::a_restore_to_before_a_take_over_...` in `crates/control`.

**Cost.** None known.
