# The manual misstated where `collect` sends a spool

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** a killed job's recording in the cluster of the shell's `RIPPLECAST_URL`, while its own trace stayed open. Nothing was lost.

**Cause.** That variable chooses the cluster, as `--help` says, which is how a spool reaches a cluster that has moved. The manual left that out.

**Fix.** The manual says so. No code changed, so there is no test and no cost.
