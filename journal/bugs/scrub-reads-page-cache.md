# The scrub checked memory, and not the disk

**Found by** a tester of the operator's tools (a model) that had not written the code, on ext4.

**How it showed.** A sector went bad on one disk after another, with whole scrubs in between that found nothing. After a reboot the chunk was gone.

**Cause.** The scrub read through the page cache, and so kept the good pages there.

**Fix.** It first drops the pack's pages with `posix_fadvise`.

**Test.** `outages::the_scrub_finds_damage_that_memory_hides` in `crates/store`.

**Cost.** Every pass reads the device. It rests in proportion, as before.
