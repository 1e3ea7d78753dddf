# A backup from before the upgrade displaced the true folder

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A backup of 0.3.0 started on another machine, after its server had run this release and was stopped. It was let in, and the true folder then ended as a copy.

**Cause.** A folder that listed no start was never taken to have missed one.

**Fix.** It gets that benefit only while the catalogue says that its server's last start was under an earlier release.

**Test.** `restores::a_copy_that_noted_no_start_...` in `crates/control`. It failed before.

**Cost.** A folder that has lost its `starts` file, and moves before its next start, needs `cluster forget`.
