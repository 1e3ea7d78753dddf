# A running job missed the restore of its cluster

**Found by** a tester of the operator's tools (a model) that had not written the code. Its script was lost, so the case here was made from the agent's code, and may not be the same.

**How it showed.** A restored cluster took the old one's address between two uploads, and the job ended soon after. Its trace stayed open with a gap, and the job did not warn.

**Cause.** A client turns to the new cluster by itself, and the trace has the same id there, so no batch failed. An agent compared clusters only when it began its upload anew, every 30 s.
By reading, it could meanwhile drop chunks for `--spool-limit` that only the old cluster had. And if the backup was older than the trace, a host's leader made that anew without rank 0's labels.

**Fix.** An acknowledgement names its cluster, and counts only if the upload began on that. If not, or if the trace is gone, the agent begins anew at once, also in its last upload. Rank 0 gives its labels to each new trace.

**A failed attempt** went by the header with which servers name their cluster. Those without a secret send none.

**Cost.** One more field in the reply, which older clients pass over. Servers of 0.5.0 lack it, so with them the 30 s remain. Nothing was timed.

**Test.** `record::restored` in `crates/cli`, with a backup from before the trace and one from its middle.
