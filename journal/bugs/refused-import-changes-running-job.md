# A refused import changed the steps of a running job

**Found by** a tester (a model) that had not written the code. While a job is recorded, `import SPOOL --name JOB --partial --step-region solve` is refused, but its choice of steps stays on the job's trace. With a region that the job lacks, the trace fails at the job's end, and so does the `import` that `record` prints. With `--step-count 7`, a job of 3,500 marked steps had 7, with no word. `restep` recovers.

**Cause.** `agent/src/spool/mod.rs` opens the upload before it tries the ranks' locks, and the server stores labels, topology and steps at the opening.

**Fix.** It waits for the locks of all its ranks before it opens the upload, which opens each file once more.

**Test.** `spool::tests::no_upload_begins_…` in `crates/agent`.
