# A job that was killed in its first second could lack its threads

**Found by** a developer (a model), since `a_job_that_is_killed_has_its_threads_and_the_samples_of_its_whole_steps` failed once. By hand it failed in one of eight tries.

**Cause.** The agent read a rank's threads only when it saved, and a killed process keeps only its main thread's counts. That job lives for 0.8 s. If its one save came before its threads began, it seemed to have none, and shared cores were not found. 0.7.0 read them in the same way.

**Fix.** From 50 ms to 2 s, the agent also reads them each time that the rank's age has grown by a quarter.

**Cost.** At most 17 more readings of each thread's counts in a job.

**Test.** `a_thread_that_ends_before_the_first_save_is_counted` in `crates/agent`.
