# A backup left out results that are kept under another trace

**Found by** a tester of the seams between features (a model) that had not written the code.

**How it showed.** A snapshot was given new steps after a backup. Every later backup to that URL lacked part of its recording's results, `--check` called it whole, and what-ifs on the restored trace failed.

**Cause.** A snapshot's recording stores the stretches that later builds may share under the job's trace. Three pieces of code each had their own idea of what lies under a trace.
The page's mark knew only the job's own results, so the page was not listed again. The listing expected only the owner's own blobs. `--check` expected nothing.

**Fix.** One list of needs, in `server/src/backup/needs.rs`, covers every trace that keeps an owner from being freed. The mark, the listing and `--check` all use it.
The records of graphs and runs are taken apart with every field named, so a new field does not compile until it is dealt with.

**Backups of 0.5.0 with the gap.** What they lack are states and baselines, which only a run of the present model reads. This release has another model, and so makes the recording again after a restore.
Such blobs are not demanded of a former run, or the restored cluster could never be backed up.

**Tests.** `snapshots::a_backup_has_the_results_that_a_restepped_…` and `backups::keep::check_fails_on_a_backup_whose_hashes_hold_…` in `crates/cli`.

**Cost.** Not measured. `--check` and a restore read each owner's first index and each archive up to twice more, and decode each graph and run manifest. Listing a job reads those of its snapshots.
