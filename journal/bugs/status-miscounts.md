# `cluster status` miscounts the servers that are up (open)

**Found by** a tester (a model) that had not written the code. With two of four servers paused, one of two calls at once to the others said "0 of 4" up, in 8 of 8 tries. A cluster with no trace did not show it. With 269 of 300 up, it said that 3 could not be reached. Just after a restart, it said that the cluster keeps one copy of its data.

**Cause.** The first is likely in `store/src/health.rs`: a live server's survey waits for the paused ones, and then counts as silent itself. The second line counts only servers that the leader has marked down, while the headline leaves out the silent ones too (`server/src/http/cluster.rs`). The third was not traced.

**No fix has been tried yet.** The likeliest tells a server that answers late from one that does not answer, and takes both lines from one count.

**Expected failure.** `status-miscounts` in `tests/known_issues`, for the first symptom.
