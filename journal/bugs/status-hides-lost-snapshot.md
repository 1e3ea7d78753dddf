# `cluster status` hid a snapshot's lost chunks

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** A snapshot was kept, its job uploaded more, and three holders were lost. The status was healthy, with no unreachable or lost chunks, though the snapshot could not be read.

**Cause.** All chunks of an upload without a seal were counted against its snapshot's number, so later ones stood in for those that were gone.

**Fix.** For the largest kept snapshot, each server counts only the chunks that the snapshot's manifests cover. So it does for the largest temporary one, once servers may hide data, have left or have found damage.
An upload that was found whole is counted again when the membership changes, when any server finds a damaged copy, or when it has fewer chunks.

**Failed attempt.** Without the count of damaged copies, chunks that came between two counts hid damage to every copy of an earlier one.

**Tests.** `snapshots::later_chunks_of_a_job_…` and `chunks_that_come_between_two_counts_…` in `crates/cli`. No test has a temporary snapshot.

**Cost.** Not measured. While any open upload has a snapshot, each count calls every server once more. After each such change, it does so for each snapshot too.
