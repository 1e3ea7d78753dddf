# `cluster status` called a sound job's chunks lost

**Found by** a tester of clients' records (a model) that had not written the code.

**How it showed.** A job with a snapshot was sealed while a status call counted. The status said that all its chunks were lost, and to delete it.

**Cause.** The count was held against the catalogue from before it, where the job was open. The servers had meanwhile moved it into the sum of a bucket, which was right and so was not listed. "Not listed" was read as no chunks.

**Fix.** A new loss stands only if the latest catalogue has the same seals for that upload. Otherwise the count is made again, and if they change once more, the trace is reported as unchecked.

**Test.** `snapshots::the_status_calls_no_chunk_lost_…` in `crates/cli`. It needs a race to fail, and none to pass.

**Cost.** One more count, in that race alone.
