# The recorder harmed its job

**Found by** testers of live jobs (models) that had not written the code.

| How it showed | Cause | Fix | Test, in `record` |
|---|---|---|---|
| A job with a thread for each step grew by 7 kB a thread, and died | A thread's buffers were never freed. By reading, the agent also kept a little for each | A key's destructor frees them, and the agent remembers at most 8,192 threads | `a_thread_that_has_ended_leaves_nothing_allocated` |
| On a frozen file system, `slurm prolog` never ended | It made its folders with no limit | Another process makes them, and has 4 s. A thread would keep its process from ending | `a_job_starts_though_its_spool_hangs_or_cannot_be_written` |
| On a full one, `record` did not start the job | The error came before the launch | The job runs unrecorded, and `record` then exits with 1 | The same |
| Stuck agents cost 5 s a rank | Each rank's patience began when its own ring was full | A rank has 4.5 s in all, from its agent's last progress. Six ranks were then held for 3.2 s | `a_rank_does_not_wait_anew_for_an_agent_that_has_long_stood_still` |
| By reading, a slow spool slowed a dense job without limit | Each write renewed the patience | Waits for room during a write of over 2 ms use it up | `a_spool_that_stays_too_slow_ends_the_recording` |
| mpi4py with a busy thread was up to 58% slower | The recorder worked for tens of microseconds while mpi4py had given the interpreter's lock up. That let the thread take it for 5 ms | mpi4py's call to give the lock up is redirected, and the frames and the usage are read before it | `a_busy_python_thread_is_given_no_time_to_take_the_interpreters_lock` |

**A failed attempt.** Reading Python's frames less often when the lock is contended gained nothing: the recorder mostly got the lock at once, and reading the
usage alone takes long enough. Of 300 calls, in three runs on a loaded machine, 11 to 18 took over 2 ms unrecorded, 76 to 184 with 0.5.0, and 1 to 19 with the fix.

**Left.** Ranks tell each other nothing, so agents that stall at different times, each for longer than its rank's ring lasts, can each cost the job up to 4.5 s.
Only a patience of zero bounds that sum, and then every hiccup of a disk would end a dense job's recording. `tests/known_issues/recorder` shows it.
The library lies beside the spools, so a file system that stops answering reads after the prolog holds up each process that loads it.

**The health report** was once seen to count under half of the cost. A tester could not repeat that with dense calls. The waits for Python's lock were such a case.

**Cost.** A recorded call runs the same instructions. A start runs one more process. A rank gives up on a stalled agent a little sooner, and also after several shorter stalls.
