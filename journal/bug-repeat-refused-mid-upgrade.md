# Midway through an upgrade, nearly full disks refuse a repeat (open)

**Found by** a tester of the fixes (a model) that had not written the code.

**Showed as** 429 for an acknowledged chunk that was sent again through a server of 0.5.0, with 3 MiB free on each disk.

**Cause.** [The fix for full disks](bug-open-trace-refuses-a-chunk.md) lets only votes that are marked as a repeat's use the reserve (`store/src/keep.rs`), and 0.5.0 neither sends nor reads that mark. The fix stays, since the old bug needed no upgrade.

**No fix was tried.** It has no expected failure, since the tests have no build of 0.5.0.
