# A killed job's trace could not be exported

**Found by** testers of the recorder and of the clients (models) that had not written the code.

**How it showed.** Every format failed with "rank 0 has no event 0" for a `--partial` recording, and for a trace whose
ranks had declared too few events.

**Cause.** The search for an event's chunk was bounded by the declared count. A rank that was cut off has none, and nothing checks the others.

**Fix.** The count only guides the search. Beyond it, the chunks are bisected by their own event numbers. Its other readers use it as an estimate of size.

**Test.** `record::kept::the_kept_steps_of_a_killed_job_export_in_every_format`.

**Cost.** None where the count is right.
