# Ranks that had finished cut all others short

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** when two ranks finished after 30 steps, and the others were killed in step 151. The trace ended with step 29, and snapshots did likewise.

**Cause.** A rank that waits in `MPI_Finalize` has not declared its end, so it counted as one that lags. And a rank that had ended still set the last step of its group.

**Fix.** A report from `MPI_Finalize` counts as the rank's end, and a rank that ended before the cut limits no other.

**Test.** `record::hangs::ranks_that_have_finished_do_not_cut_a_killed_jobs_other_ranks_short` in `crates/cli`.

**Cost.** Not measured. A table has no reports, so a rank that stops there within a step still counts as cut off.
