# A survivor waited for ever for the servers that it had outlived

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[old-disk-leads-alone](bug-old-disk-leads-alone.md) had brought it in.

**How it showed.** After `--take-over` and `cluster forget`, a restart with the usual `--join` answered 503 without end.

**Cause.** An only voter took any `--join` as a sign that its disk might date from before those peers came.

**Fix.** It waits only if its log does not explain the addresses, or its folder was moved or copied. A take-over explains them, and so do
servers that have left, and members at those addresses, such as others on its own machine. The log's warning names the cure.

**Left.** A take-over and `forget` under 0.3.0 left no trace in the log, so that survivor still waits until `--join` is left out.

**Test.** `histories::a_survivor_restarts_...` and `an_only_voter_restarts_...` in `crates/control`. Both failed before.

**Cost.** Such a survivor's disk that is rolled back in place, after new peers came, and reaches none of them, leads alone until they call,
as one without `--join` does.
