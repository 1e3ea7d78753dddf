# A copy from before the peers came led alone (partly open)

**Found by** the project's own records, and shown on real processes by a tester of the store (a model) that had not written
the code.

**How it showed.** A first server came back on such a copy while its peers were paused. It elected itself, and kept its own
catalogue after they had returned.

**Cause.** An only voter asked nobody after its first 2 s.

**Fix.** With `--join`, it waits until one of those addresses answers. And before it lets in a member that it does not
expect, or takes a message of Raft, it compares logs with that one's voters. If theirs has later voters, it drops its own and
recovers as any old disk.

**Left.** With no `--join` and no peer in reach, nothing tells such a copy from a cluster of one. It then answers from its
old catalogue if that has a trace, which takes a home that was served or a take-over. If an empty machine joins it meanwhile,
the two histories are not told apart.

**Test.** `histories::a_copy_from_before_the_peers_came_...` in `crates/control`, which fails with both turned off.

**Cost.** An only voter with `--join` does not start while none of those answers.

**Expected failure.** `tests/known_issues/cluster/old-disk-leads-alone.py`.
