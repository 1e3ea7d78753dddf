# The recorder harmed its job (partly open)

**Found by** testers of live jobs (models) that had not written the code.

| How it showed | Cause | Fix | Test, in `record` |
|---|---|---|---|
| A job with a thread for each step grew by 7 kB a thread, and died | A thread's buffers were never freed. By reading, the agent also kept a little for each | A key's destructor frees them, and the agent remembers at most 8,192 threads | `a_thread_that_has_ended_leaves_nothing_allocated` |
| On a frozen file system, `slurm prolog` never ended | It made its folders with no limit | Another process makes them, and has 3.5 s. A thread would keep its process from ending | `a_job_starts_though_its_spool_hangs_or_cannot_be_written` |
| On a full one, `record` did not start the job | The error came before the launch | The job runs unrecorded, and `record` then exits with 1 | The same |
| Stuck agents cost 5 s a rank | Each rank's patience began when its own ring was full | A rank does not wait for an agent that has stood still for 4 s | `a_rank_does_not_wait_anew_for_an_agent_that_has_long_stood_still` |
| By reading, a slow spool slowed a dense job without limit | Each write renewed the patience | Every wait for an agent that is not runnable uses it up | `a_spool_that_stays_too_slow_ends_the_recording` |
| Three agents that stopped in turn cost 13.4 s | Each rank had the whole patience | A rank has its share of 0.6 s. Before it waits at all, its ring grows from 4 to 64 MiB | `agents_that_stop_in_turn_share_one_patience_and_a_short_stop_loses_nothing` |
| By reading, spools that hung after the prolog held every new process of a job | Each loaded the library from there | The prolog copies it to the host's `/var/tmp`, under a secret name that is the same on all hosts | `a_job_script_goes_on_if_its_spools_give_no_file_after_the_prolog` |
| By reading, hung spools cost 4 s for the script and 4 s for each step | Each prolog waited anew | The process that is stuck holds a lock in `/var/tmp`, by which later prologs give up at once | `a_prolog_does_not_wait_for_spools_in_which_an_earlier_one_still_hangs` |
| By reading, a home that hung held `record` before the job and after it | It listed the job and checked its name with no limit | Both share the start's 3.5 s, in other processes. After the job, the spool and the home have 10 s to answer | `a_home_that_hangs_holds_neither_the_job_nor_its_script` |
| mpi4py with a busy thread was up to 58% slower | The recorder worked for tens of microseconds while mpi4py had given the interpreter's lock up. That let the thread take it for 5 ms | mpi4py's call to give the lock up is redirected, and the frames and the usage are read before it | `a_busy_python_thread_is_given_no_time_to_take_the_interpreters_lock` |

**A failed attempt.** Reading Python's frames less often when the lock is contended gained nothing: the recorder mostly got the lock at once, and reading the
usage alone takes long enough. Of 300 calls, in three runs on a loaded machine, 11 to 18 took over 2 ms unrecorded, 76 to 184 with 0.5.0, and 1 to 19 with the fix.

**Not taken.** A share of the patience alone would let every hiccup of a disk end a large, dense job's recording. A backlog in the rank's own memory would be lost with a rank that is killed, and hidden from the agent of one that hangs.

**The health report** was once seen to count under half of the cost. The waits for Python's lock were one such case, and [empty polls](probe-cost-unreported.md) another.

**Cost.** Under Callgrind, in three alternating runs of a tenth of `benches/recorder/calls.c`, the library ran 493 instructions a call for 0.5.0's 487 to 488, and with two threads 590 to 593 for 582 to 587. That has this release's other fixes too.
A start runs one or two more processes. A rank whose agent is held up takes up to 60 MiB more, and keeps it.
A rank that makes over about a million calls while its agent is held up loses the rest of its recording, where it used to wait 5 s. With a ring of 32 MiB, a tester lost one to a stop of 2.5 s at 170,000 calls a second.

## `record`'s library was only in its spool

If the spool stopped answering reads, each process that the job started from then on hung in the linker, before any code of Ripplecast ran. `record` runs nothing on the job's other hosts, so those can load the library only from a shared folder.

| Who starts | Now | Test, in `record::hung_folders` |
|---|---|---|
| A command of the job's script | Loads a copy in the host's `/var/tmp`. Its soname is the spool's path, which `LD_PRELOAD` names second, so the linker never opens that | `under_record_a_script_and_its_launches_go_on_if_the_spool_gives_no_file` |
| `mpirun`, `mpiexec` or `srun` | Before its `main`, the library has a child read the spool's copy. The launcher passes that on if it answers in 3.5 s, and otherwise warns and runs unrecorded. So does one that goes by ssh under the prolog | The same |
| A rank's own command | Loads nothing, since `MPI_Init` takes the spool's copy out of `LD_PRELOAD`. A job of one rank keeps it, since it may launch the real job | `a_ranks_own_commands_go_on_if_the_spool_gives_no_file` |
| Another launcher's rank on another host | The linker prints an error for the first path, and loads the second | `a_host_without_records_copy_loads_the_spools` |

A search path with a local folder first does not help, since the linker then looks in the shared one for every other library.

**Cost.** 1.7 MB in `/var/tmp` while `record` runs. After `--env` the copy stays until it is a day old and 16 newer ones exist. A longer job then falls back on the spool's, with the linker's error.

A tester (a model) found that this also took the copy of a `record` that was still running. That now holds a lock on it (`a_running_jobs_copy_stays_however_old_it_is`).

## Open: a host without a copy

A process still hangs if it has only the spool's copy to load: a rank that starts after its launcher's check or under another launcher, a lone rank's command, any process where neither `/var/tmp` nor `/dev/shm` runs programs, and any where the spool's path has a space. With a space the linker finds the library only by its search path, and then looks there for all others.

A path of over 170 bytes was a cause too, until the soname got room for any (`under_record_a_script_goes_on_however_long_the_path_of_a_spool_that_gives_no_file`). So was a `/var/tmp` that runs no programs, for which `record` now has `/dev/shm`.

**Expected failure.** `tests/known_issues/cluster/recorder-harms-the-job.library.py`.
