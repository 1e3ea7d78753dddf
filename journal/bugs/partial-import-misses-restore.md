# An import with `--partial` could be cut short by a restore

**Found by** a tester of the operator's tools (a model) that had not written the code, by reading. It was not shown on real servers.

**Cause.** If the cluster is restored during an upload, it may lack chunks that it had acknowledged. A job's agent notices that, but an import did not, and with `--partial` its seal cut the ranks at those gaps.

**Fix.** Such an import fails if a batch was saved by another cluster than it began with, and says to run it again. A restore between its last batch and its seal is not noticed.

**Test.** `strangers::a_partial_upload_is_not_cut_…` in `crates/api`.

**Cost.** An import with `--partial` that runs through a recovery must be repeated.
