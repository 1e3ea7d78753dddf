# A finished rank that was still sent to cut a killed job short

**Found by** a developer (a model), as a lead, and confirmed with MPICH.

**Showed as** "trimmed to step 28" for a job whose other ranks had gone on for three times as long. Rank 2 had finished after 30 steps, and rank 0 kept sending to it.

**Cause.** In a partial trace, every rank that lacked a receive counted as cut off.

**Fix.** One that has reported from `MPI_Finalize` does not. The health report counts the unread messages.

**Test.** The second job of `record::hangs::ranks_that_have_finished_do_not_cut_a_killed_jobs_other_ranks_short` in `crates/cli`.

**Cost.** Not measured. A table has no reports, so there such a rank still counts as cut off, and the label names it and the step.
