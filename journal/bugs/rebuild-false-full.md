# Lost tiles were not made again, for want of room that was there

**Found by** a model that read the code, as two leads.

**How it showed.** With many damaged slices on a disk that had room, a read of lost tiles failed as "full". And with eleven of twelve disks full, a question got 429.

**Cause.** A read of slices stopped at the first damaged one, so each of three tries replaced only a few, and the last try's work was not read. A rebuild, and the slicing for it, gave up after five servers, whatever their disks.

**Fix.** Every wanted slice is read, which drops all that are damaged. After a full disk, servers that are listed with clearly more room go first, and full disks use up no tries while one of those is left.

**Tests.** `lost_tiles::any_number_of_damaged_slices_…` and `full_disks_use_up_no_tries_…` in `crates/server`. The second tests only the rule. The twelve servers were tried by hand, together with
[a larger share of memory](full-disk-fails-work.md), so that trial does not show which of the two was needed.

**Cost.** None in plain use. Near the limit, tiles are pushed out of memory and made again: twelve servers of 128 MiB with one roomy disk answered in 178 s, where they had refused after 28 s, and take 56 s with room.
Those are single runs of a test build on a very busy machine.
