# A run failed once the only server with its memory had been down for 10 minutes

**Found by** a tester of the core (a model) that had not written the code.

**Cause.** A job waits for a server that has the memory, as long as one is listed. The leader forgets a server that is down and holds no needed data, and the job then found none.

**Fix.** While any job is queued or has been set back, the leader keeps a server that has more memory than every worker. `cluster forget` still removes it, and the job then fails with the `--memory` that it needs.

**Test.** `the_one_server_with_the_memory_for_a_job_…` in `crates/control`.

**Cost.** Such a server stays listed as down for longer. The job still tries again every second meanwhile.
