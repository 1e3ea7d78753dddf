# A survivor waited for ever for the servers that it had outlived (a limit)

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[old-disk-leads-alone](old-disk-leads-alone.md) had brought it in.

**How it showed.** After `--take-over` and `cluster forget`, a restart with the usual `--join` answered 503 without end.

**Cause.** An only voter took any `--join` as a sign that its disk might date from before those peers came.

**Fix.** It does not wait if its log explains the addresses, each refuses connections, and its folder was not moved or copied. A take-over
explains them, and so do servers that have left. Others on its own machine are never waited for. The log's warning names the cure.

**What did not work.** Not waiting for silent addresses either let a survivor that was rolled back lead alone, beside peers that were cut off.

**Left.** A survivor whose lost machines are silent waits until a new server answers, or it gets `--take-over` again or no `--join`. It cannot
tell them from later peers that are cut off, and a wait is better than a fork. So does one whose take-over and `forget` were under 0.3.0.

**Test.** `histories::a_survivor_restarts_...` and `an_only_voter_restarts_without_...` in `crates/control`. Both failed before.

**Cost.** Such a survivor's disk that is rolled back in place, while later peers at those addresses are stopped, leads alone until they call,
as one without `--join` does.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. A lone survivor's restart cannot be told from [an old disk](old-disk-leads-alone.md), so it always waits, and names `cluster recover` and `--alone`. Any second server ends that.
The test is `founding::a_lone_survivor_waits_...` in `crates/control`.
