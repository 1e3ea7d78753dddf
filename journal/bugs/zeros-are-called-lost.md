# Disks that read as zeros for a while failed builds as "lost"

**Found by** the whole-cluster simulation, in seed 7 of what is now the check `zeros`. The fault was first taken out of the menu as outside the promises.
A second model, which had not written that check, put it back: a passing fault of all disks that fails with `EIO`, missing files or short files only delays a build, and so should this one.

**How it showed.** All disks gave zeros for 8 s. Two builds failed with "damaged or lost on every server", though nothing was lost. `under_replicated` could be 0 meanwhile.
The seed also failed "deleting frees the space". That was no second bug: the simulated clients never delete a trace whose import failed, and the history has no such call for these two.

**Cause.** Zeros counted as garbled bytes. Those are an answer ("no good copy here"), and are read again only by the scrub or another reader.

**Fix.** A record that was synced and reads as nothing but zeros is unreadable, as after `EIO`: its read is "unavailable" and is repeated, it counts as under-replicated, and the sweep tries it twice a second (`store/src/pack/log.rs`).

**Tests.** `outages::a_read_of_what_was_saved_outlasts_…` and `outages::an_outage_of_all_disks_…`, which no longer makes an exception for zeros, in `crates/store`. Both failed before. `zeros` in `crates/seeded`.

**Cost.** If every copy is zeroed for good, a read fails after 20 s instead of 2 s, and `under_replicated` stays above 0 until the trace or run is deleted, as with files that were cut.

**Left.** Other wrong bytes on all holders at once still fail a build as "damaged or lost". `rebuild` tries again.
