# A spool was not synced while its job ran

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** After a loss of power 20 s into a job without a cluster, every rank's file was empty.

**Cause.** Only the uploader and the job's end synced the file, and nothing synced its folder.

**Fix.** Each periodic save wakes a thread that syncs both, so a slow disk does not hold the ring up.

**Test.** `record::kept::what_an_agent_saves_is_synced_while_the_job_runs`.

**Cost.** One sync for each rank and save: every second at first, and every 30 s from the fourth minute on.
