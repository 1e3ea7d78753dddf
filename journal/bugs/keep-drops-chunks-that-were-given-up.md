# `--keep` removed the last copy of chunks that an open trace had lost

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** After `cluster forget --lost-packs`, the next `backup --keep 1` succeeded, and removed the only backup with the trace's 40 acknowledged chunks.

**Cause.** A backup had only what the cluster listed. A seal names a trace's lost chunks, but nothing names those of an open one.

**Fix.** A backup takes over from the last each chunk and declaration of an open trace under whose key the cluster has nothing.
The manifest marks them. At first it did not, and another tester (a model) found that a recovered cluster was then refused the URL for lacking them.

**Rejected.** Failing the backup would stop those of all other traces, also for a chunk that was never acknowledged.

**Test.** `backups::keep::chunks_that_an_open_trace_has_lost_…` in `crates/cli`.

**Cost.** Each backup reads those chunks back while the trace is open. Not measured.
