# `cluster status` hid a snapshot's lost chunks

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** A snapshot was kept, its job uploaded more, and three holders were lost. The status was healthy, with no unreachable or lost chunks, though the snapshot could not be read.

**Cause.** All chunks of an upload without a seal were counted against its snapshot's number, so later ones stood in for those that were gone.

**Fix.** For the largest kept snapshot, each server counts only the chunks that the snapshot's manifests cover. One that was found whole is counted again when the membership changes, or its upload has fewer chunks.

**Limit.** Temporary snapshots, which `watch` replaces within seconds, are counted as before. While a job uploads, damage to every copy of a chunk may show only at the next change of membership.

**Test.** `snapshots::later_chunks_of_a_job_do_not_hide_…` in `crates/cli`.

**Cost.** Not measured. After a change of membership, a server's first count calls every server once more for each such snapshot.
