# A run in many partitions saves nothing before its end (open)

**Found by** the project's own records: in [the fault audit](fault-audit.md#slow-calls) a run of 3 s took 233 s, and saved nothing
in five attempts.

**Shows as** a run with `--protocol ordered` or `--partitions` that begins anew after each fault, and so never ends while faults
come more often than it lasts. Its result is right once it ends.

**Cause.** Only finished stretches of time are saved. That such a run has too few of them is likely, and was not confirmed.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/cluster/runs-save-nothing.py`. A run of about 4.6 s showed no progress in five attempts
of half that.
