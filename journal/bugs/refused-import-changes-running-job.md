# A refused import changes the steps of a running job (open)

**Found by** a tester (a model) that had not written the code. While a job is recorded, `import SPOOL --name JOB --partial --step-region solve` is refused, but its choice of steps stays on the job's trace. With a region that the job lacks, the trace fails at the job's end, and so does the `import` that `record` prints. With `--step-count 7`, a job of 3,500 marked steps had 7, with no word. `restep` recovers.

**Cause.** `agent/src/spool/mod.rs` opens the upload before it tries the ranks' locks, and the server stores labels, topology and steps at the opening.

**No fix has been tried yet.** The likeliest tries the locks first.

**Expected failure.** `refused-import-changes-running-job` in `tests/known_issues`.
