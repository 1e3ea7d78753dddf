# A passing read error deleted sound packs

**Found by** testers of the store, of faults and of disks (models) that had not written the code.

**How it showed.** One `EIO` while a command started lost a home's only copy of a trace. After 15 s of `EIO` on shared storage,
three servers had unlinked all their packs, answered 404 and were "healthy". A mount that was away for 55 ms did the same.

**Cause.** `EIO`, a missing file and a short read counted as damage. The record left the index, and a pack with no records was removed.

**Fix.** No read takes a record out of the index. It is marked, counts as no copy, is still listed to inventories, and keeps its pack
until a sound copy is here or on all its holders. Reads, the sweep and the scrub try it again. A pack that could not be scanned makes
its server unable to say "absent". One that was scanned only in part is scanned again by each scrub, and never removed. The scrub also
takes in packs that were missing at the start. Packs on a read-only disk can now be read.

The other places of the store that remove or cut files: a deleted owner's packs (after the commit; those that fail to go are now tried again),
the cache (recomputable), the reserve, quiet claims, and the new cut of a frame that was never confirmed.

**Tests.** `outages::an_outage_of_all_disks_…` and `outages::a_server_that_starts_during_an_outage_…` in `crates/store`, with errors, missing files, short
files and zeros. Both failed before. `blobs_of_any_size_come_back_…` expected "lost" for a file that vanishes under a running server; it now expects
an error that names the pack then, and "lost" after a restart.

**Cost.** A pack with a torn or damaged frame is not compacted, so up to 64 MiB stay until its trace or run is deleted. A read of a record that no
disk gives is retried for 20 s before it fails, or for 2 s in a home.

## Packs that are away at the start

If a pack was missing, short or zeroed on all holders as they started, nothing said that it had ever had more, and its chunks were "absent" (404).

**Fix.** The folder `roll/` has a file for each pack of a trace, made before the pack's first write is confirmed, with a byte for each confirmed record (`pack/roll.rs`).
A pack with fewer records makes its server unable to say "absent", as an unreadable one does. That ends when the pack is back, or a complete count shows that
other machines have everything. Packs of earlier releases are entered at the first start.

**What did not work.** With a plain count, 2 of 60 seeds never finished. A frame that had rotted, and whose records had long been rewritten, made its pack look short at
the next start, beside a second machine's real loss. The scrub now compares the count, and takes such a pack off the roll.

**Tests.** `outages::holders_that_all_start_…`, `outages::packs_that_were_lost_…` and new seeds in `crates/store`, `a_chunk_whose_pack_is_away_…` and `packs_that_are_away_on_all_holders_…` in `crates/server`, and `rolls` in `crates/seeded`.

**Cost.** One more file, and one more sync of a folder, for each pack of a trace. The count is not synced, so just after a power loss a pack that is *short* may go unnoticed.
An open trace whose packs are gone for good on two machines, or in a home, must be deleted before it is imported again.
