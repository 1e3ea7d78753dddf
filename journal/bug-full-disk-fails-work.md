# A build failed on a disk that was full for a while (partly open)

**Found by** the project's own records, and a tester (a model) that had not written the code gave it a script.

**How it showed.** With the disks full for 55 s, the trace failed, and stayed so when there was room again.

**Cause.** A build gave up after 12 tries.

**Fix.** A trace's first build waits for room as a run does.

**Left.** A question whose lost tiles fit neither the disks nor a sixteenth of `--memory` is still refused. After an upgrade on full disks,
a question by a trace's name still waits for the rebuild to fail.

**Test.** `a_run_and_a_build_wait_for_disk_space` in `crates/control`, which demanded the failure before.

**Cost.** A build that can never fit tries until its trace is deleted, and says why in its progress. At first it also
[held up other jobs](bug-oversize-build-stops-queue.md).

**Expected failure.** `tests/known_issues/cluster/full-disk-fails-work.question.py`,
`tests/known_issues/cluster/full-disk-fails-work.upgrade.py`, `tests/known_issues/cluster/full-disk-fails-work.reserve.py`. The
last shows that another program which keeps writing takes an embedded home's reserve, after which `delete` fails. No fix for that
was tried.
