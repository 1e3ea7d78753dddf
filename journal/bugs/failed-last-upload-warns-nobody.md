# A failed last upload warned nobody

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** The job printed nothing, and its trace stayed open.

**Cause.** The outcome of the last upload was dropped, and the rank stopped waiting at the same moment as its agent.

**Fix.** The agent warns 0.3 s before its rank's patience ends, and names the spool and the cure. A file in the spool lets only the first rank speak.
Earlier failures are told in the same way, where only those of rank 0 were.

**Test.** `record::only_copy::a_failed_last_upload_warns_and_is_collected_into_the_jobs_own_cluster` and `any_rank_that_cannot_upload_says_so`.

**Cost.** None.
