# What followed a gap was refused if all its collectives were rooted

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** A job without marks, whose steps were a broadcast and a reduce, got no trace [after its gap](agent-erases-only-copy.md): its collectives did not line up. The spool was kept.

**Cause.** Members were lined up only by collectives that none leaves before all have come.

**Fix.** Those of a finished job are counted back from its end. Those of a killed job, if none binds, are counted back from the totals in its ranks' last reports.
By reading, such a job may still be refused between two gaps, or if its agents died with it.

**Test.** `broadcasts_of_a_root_that_runs_ahead_line_up_whether_the_job_ends_or_is_killed`, in `crates/formats`.

**Cost.** None was measured.
