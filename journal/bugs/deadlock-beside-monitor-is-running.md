# A deadlock beside a monitor was never stuck

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** in a job without marks. Four ranks of five stood in or behind a deadlock, and one sent a heartbeat. `watch` said `running`, where 0.5.0 said `stuck`.

**Cause.** The fix of healthy-job-called-stuck let any rank that goes on excuse any standstill.

**Fix.** If the chain of waits is certain, all its ranks block, and it is a cycle or ends at a rank that has ended, the job is stuck once half of it has stood for 10 s.
A deadlock of fewer ranks stays a pause that names it, since cancelling the job would end the work of most. So does a cycle of polls, which may give up.

**Test.** `a_proven_hang_of_half_the_job_is_stuck_whatever_the_rest_does`, in `crates/hang`.

**Cost.** One more pass over the reports of a job with such a chain. It was not measured.
