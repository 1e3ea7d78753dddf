# `under_replicated` was 0 when the next disk could not go

**Found by** the project's own records, and by a tester of the store (a model) that had not written the code.

**How it showed.** It read 0 while all copies of a run's blob were on servers that were down, while a voter's disk was read-only, and while a dead machine of four kept its vote.

**Cause.** Only chunks were counted as unreachable. Voters were counted by their seats.

**Fix.** It is at least 1 whenever the servers that are down may hide anything, and whenever dead voters leave no majority after one more loss.
Taking a dead voter's seat away, so that the count fell sooner, [caused a hang](slow-shutdown-loses-quorum.md) and was undone. A server with a read-only disk [counts as down](failed-disk-stays-a-holder.md).

**Tests.** `outages::a_blob_whose_holders_are_all_away_…` in `crates/store`, and `full_disks::a_second_machine_of_four_…` in `crates/control`.

**Left.** Damage that no read or scrub has met cannot be counted.
