# The end of a killed job passed for slack

**Found by** the judge, on seeds 130000000..130004999. In 130003635, one of two models that never meet stalled for 135 ms, and the job was killed. `why` on a step of the other said that slack had absorbed the stall.

**Cause.** Such a stall is priced by the end of the run, which the kill sets.

**Fix.** A stall that still delays its own group at the cut is named, with a note that the job may have lost more. It is no origin of a step that lost time itself.

**Failed attempt.** Asking only that it made a step of its own group long named stalls that a coupling had absorbed long before the cut, as a tester (a model) showed.

**Tests.** `judged::the_cut_of_a_killed_job_is_no_slack` and `several::a_stall_that_a_coupling_absorbed_...`. The judge's killed jobs now say that they are cut off, as a stored trace does.

**Cost.** Not measured. One more replay for such a stall.
