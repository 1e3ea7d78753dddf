# A job with a `/tmp` of its own lost the recorder (partly open)

**Found by** a tester of the fixes (a model) that had not written the code. It came of [bounding the recorder's delay](bug-recorder-harms-the-job.md).

**How it showed.** Under the prolog, a script that cleared `/tmp`, and ranks with their scratch mounted there, went unrecorded. Each process printed an error of the linker.

**Cause.** `LD_PRELOAD` names one file, and has no fallback.

**What was done.** The copy moved to `/var/tmp`, which jobs seldom use. `RIPPLECAST_RECORD=shared` leaves it in the spools. `record::hung_folders::the_prolog_keeps_its_library_out_of_tmp_and_can_leave_it_in_the_spools` shows both.

## Open

A job that clears or hides `/var/tmp` has the same trouble, unless it sets that. It runs on unrecorded. The copy stays, since without it spools that hang hold every new process of every job.
A search path with both folders would have the linker look in the spools for every other library.

**Expected failure.** `tests/known_issues/cluster/private-tmp-loses-recorder.py`.
