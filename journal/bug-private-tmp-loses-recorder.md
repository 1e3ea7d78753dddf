# A job with a `/tmp` of its own lost the recorder (partly open)

**Found by** a tester of the fixes (a model) that had not written the code. It came of [bounding the recorder's delay](bug-recorder-harms-the-job.md).

**How it showed.** Under the prolog, a script that cleared `/tmp`, and ranks with their scratch mounted there, went unrecorded. Each process printed an error of the linker.

**Cause.** `LD_PRELOAD` named one file, with no fallback.

**What was done.** The copy is in `/var/tmp`, which jobs seldom use, in a folder whose name starts with a dot, so `rm -r /var/tmp/*` leaves it.
`LD_PRELOAD` also names a spare in `/dev/shm`, which a host's ranks need to share for MPI. The first copy has the spare's path as its soname, so the linker opens the spare only if the first is gone. It then still prints an error for the first.
`RIPPLECAST_RECORD=shared` leaves the library in the spools.

**A failed attempt,** whose code is lost, wrapped the `exec` calls in the library, to swap `LD_PRELOAD` to the spools' copy once the host's was gone. That mended the script.
A tester (a model) then showed that the wrappers harmed jobs, that a binary which hung held the job, and that spools mounted `noexec` broke under the prolog.

**Cost.** 1.7 MB of a host's memory for each user and release, until `/dev/shm` is cleared. The prolog was not timed.

**Tests.** `a_job_that_loses_either_of_its_hosts_copies_is_recorded_without_the_shared_one` and `the_prolog_keeps_its_library_out_of_tmp_and_can_leave_it_in_the_spools`, in `record::hung_folders`.

## Open

A job that removes or hides both copies runs on unrecorded, unless it sets `RIPPLECAST_RECORD=shared`. There is no spare where `/dev/shm` runs no programs.
No local folder can be safe: the prolog runs as the job's user, so the job can remove whatever that writes, and a container sees only what it is given.
The spools' copy could be a third entry. But such a job's new processes would then hang in the linker whenever the spools do, and not harming a job comes before recording it.

**Expected failure.** `tests/known_issues/cluster/private-tmp-loses-recorder.py`.
