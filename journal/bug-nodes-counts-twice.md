# `nodes` counts a recording that was imported twice as two jobs (open)

A job is known by the trace under which its chunks were uploaded, so snapshots and resteps count once. A second import has chunks of its own.
A host can so reach the exclude list on one job's evidence. Delete one of the two traces.

**Expected failure.** `diff::a_recording_that_is_imported_twice_counts_twice`, in `crates/cli`.
