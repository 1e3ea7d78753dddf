# `slurm collect` erased a recording's only copy

**Found by** testers of live jobs and of backups (models) that had not written the code.

**How it showed.** Of 60 short launches, six at a time, a third got no trace, and `collect` said "Imported" and removed them. Without `RIPPLECAST_URL`, it
imported a job's last rank into the home, and removed it. After one failed `stat`, it removed a running job's folder.

**Cause.** A launch could take the place of a rank whose file had just been removed, and so another launch's identity. `collect` took a ready
trace with that identity as proof. A spool did not name its cluster. Failures to list, open or examine a file counted as its absence.

**Fix.** Removal needs [the trace's confirmation of the content](agent-erases-only-copy.md). A claim is closed before its first file goes,
and a rank reads the claim again after it has made its file. A job of one rank joins no other's claim. A spool names its cluster, and one
that has lost files to its trace completes only that trace. Listing folders and ranks, and reading claims, flags, labels, endings and locks, now
take only "not found" for absence. The prolog's look for its library does too.

**Left.** Launches of several ranks under an unknown launcher share one spool. If one starts in the instant in which another frees the first folder,
its ranks can land in two recordings. Both are kept.

**Tests.** In `record::only_copy`: `short_launches_that_share_a_spool_each_have_a_trace`, `a_ready_trace_of_the_same_recording_is_no_proof_unless_it_has_every_chunk`
and `collect_leaves_a_running_job_whatever_its_file_system_cannot_tell`. In the agent: `a_job_that_starts_as_another_is_saved_has_its_own_identity`.

**Cost.** `collect` sends an unfinished spool twice. That was not timed.
