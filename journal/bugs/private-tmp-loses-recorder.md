# A job with a `/tmp` of its own lost the recorder

**Found by** a tester of the fixes (a model) that had not written the code. It came of [bounding the recorder's delay](recorder-harms-the-job.md).

**How it showed.** Under the prolog, a script that cleared `/tmp`, and ranks with their scratch mounted there, went unrecorded. Each process printed an error of the linker.

**Cause.** `LD_PRELOAD` named one file, with no fallback.

**What was done.** The copy is in `/var/tmp`, which jobs seldom use, in a folder whose name starts with a dot, so `rm -r /var/tmp/*` leaves it.
`LD_PRELOAD` also names a spare in `/dev/shm`, which a host's ranks need to share for MPI. The first copy has the spare's path as its soname, so the linker opens the spare only if the first is gone. It then still prints an error for the first.
`RIPPLECAST_RECORD=shared` leaves the library in the spools.

**A failed attempt,** whose code is lost, wrapped the `exec` calls in the library, to swap `LD_PRELOAD` to the spools' copy once the host's was gone. That mended the script.
A tester (a model) then showed that the wrappers harmed jobs, that a binary which hung held the job, and that spools mounted `noexec` broke under the prolog.

**Cost.** 1.7 MB of a host's memory for each user and release, until `/dev/shm` is cleared. The prolog was not timed.

**Tests.** `a_job_that_loses_either_of_its_hosts_copies_is_recorded_without_the_shared_one` and `the_prolog_keeps_its_library_out_of_tmp_and_can_leave_it_in_the_spools`, in `record::hung_folders`.

## A job that removes both copies

**Fixed.** Whatever the prolog writes, the job can remove, since both run as one user. So `slurm install`, which root runs, puts a copy beside the program, and the prolog prefers it.
That folder adds no need: every rank starts the program as its agent. The copy counts only with this release's bytes, and if none but root or the program's owner can write it.

| Other option | Why not |
|---|---|
| The spools' copy as a third entry | The job's new processes would hang in the linker whenever the spools do |
| `../lib` beside the program | For a program in `/tmp/x`, any user could make that folder first |
| The installed copy behind the user's two | A soname names one other path, and each process would print two errors |

**Reported.** A process that loads nothing leaves no sign. So a job's first prolog leaves an empty file, any agent of the job removes it, and `slurm collect` names the jobs whose files are left.
A job that starts no MPI leaves the same file, so the sentence has both readings. A user keeps at most 1,000. The files are by job, so a launch that is hidden beside one that is recorded is not named:
a file for each step would name every `srun` of a shell command.

**Tests.** The three in `record::installed`, and with a real Slurm `record::slurm::each_launch_of_a_script_is_a_trace_and_leaves_no_spool`.

## What cannot be fixed

A job that hides every path, or drops `LD_PRELOAD`, cannot be recorded by a task prolog:

1. A task prolog can only write files as the job's user, and set variables. It ends before the task starts.
2. Calls between a program and its MPI are calls within one process, and over shared memory the kernel sees no message. So some code of the recorder must be in that process.
3. The only way from a variable to such code is the linker, which loads it by a path. It resolves that path in the process's own mounts, and reads the process's own variables.
4. The job chooses both, after the prolog has ended. For any paths and variables that a prolog gives, a container with none of them runs the same program, and its ranks are then the same processes as with no prolog.

A tracer that attaches from outside would need rights over the job that a task prolog's user may lack (`kernel.yama.ptrace_scope`), and would stop its ranks. The manual states the limit, and such a job is reported.
