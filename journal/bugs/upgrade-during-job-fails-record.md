# `record` failed if its binary was replaced during the job

**Found by** a tester of the fixes (a model) that had not written the code. It came of [bounding the recorder's delay](recorder-harms-the-job.md).

**How it showed.** After a job that had succeeded, `record` said "No such file or directory" and imported nothing. The spool was kept.

**Cause.** It starts itself again to see whether the spool hangs, and took a failure to start for a hang.

**Fix.** Only a folder that does not answer in time counts.

**Test.** `record::hung_folders::a_program_that_is_replaced_during_the_job_is_no_hung_folder`.

**Cost.** After such a replacement, a folder that hangs holds `record`.
