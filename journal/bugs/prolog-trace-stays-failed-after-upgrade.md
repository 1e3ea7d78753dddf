# A spool was removed though its trace had failed

**Found by** a tester (a model) that had not written the code. A new prolog recorded to servers of 0.6.0, which could not read its chunks. The trace failed, the spool was removed, and the job heard nothing. After the upgrade the trace still said to import it again.

**Cause.** Agents asked only for the seal.

**Fix.** They follow the build for up to 0.6 s. If it fails, the job warns and the spool stays, so that `slurm collect` builds it again.

Servers also build again, unasked, a trace whose chunks an earlier release refused for their format. `a_refused_rebuild_…` in `crates/server` tests that.

**Not taken.** Keeping the spool until the build has ended would leave that of every large job, since Slurm ends the agents with their step.

**A build that fails later** still has no spool, and has lost nothing: the spool goes only once the sealed trace has confirmed all of it. A trace that had failed for a region which its job lacks gave all its steps to `restep`. The manual said "once its trace is complete", and now says what is true.

**Cost.** A job whose build takes longer ends 0.6 s later.

**Test.** `a_spool_stays_if_its_trace_cannot_be_built` in `record::slurm`. An expected failure demanded the spool of a large failed trace, which nothing promises, and is deleted. That has had no second reader.
