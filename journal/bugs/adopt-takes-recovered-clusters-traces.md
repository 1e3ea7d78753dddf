# `cluster adopt` lost the traces of a cluster that was recovered from this one

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Two of three servers hung, and the third was recovered and took uploads. The two woke, and the third lost its partner. The printed cures led to `cluster adopt` of the third, with no `--force`, and its new traces were gone.

**Cause.** [The guard](adopt-takes-a-whole-home.md) took any server that this cluster lists for one that a recovery had left out. It also let the earlier cluster lose traces that it had taken since the recovery.

**Fix.** Without `--force`, only traces that this cluster has deleted may go, and those that the cluster it was recovered from had by then.
At first that went by the last recovery for every earlier cluster, which another tester (a model) showed to lose traces after two. It goes by the one that left that cluster.

**Test.** `founding::adopt_loses_a_trace_from_after_a_recovery_…` in `crates/control`, for both sides, and `a_second_recovery_gives_up_…`.

**Cost.** `adopt` reads the catalogue of each server of another cluster. After a recovery under 0.5.0, one with traces that the recovery missed needs `--force` too. A restarted server without a vote has no catalogue, nor has a founder that was cut short, so one that this cluster lists is taken as before.
