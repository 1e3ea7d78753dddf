# A bad sector made a home's questions and runs wait for ever

**Found by** a tester of the fixes to the store (a model) that had not written the code. It came with [the fix for read errors](read-error-deletes-packs.md).

**How it showed.** With one sector of a pack giving `EIO` for good, `why` and `run` had not ended after 130 s, and named no cause. 0.3.0 failed in 0.2 s.

**Cause.** A read error had become "unavailable", which jobs and clients retry. A home has no peer that could end that.

**Fix.** Without peers, a read is tried for 2 s and then fails with the pack's name and the error. Nothing is removed.

The same tester's two leads are mended too, by reading and with no test: the reserve is synced when it grows, and the rewrite of a last frame waits for room.

**Test.** `cases::blobs_of_any_size_come_back_and_a_lost_one_is_reported` in `crates/store` again demands an error that is final. The first fix had let it accept a passing one, which hid this.

**Cost.** With the bad sector, `why` failed after 9 s and `run` after 17 s, on a busy machine.
