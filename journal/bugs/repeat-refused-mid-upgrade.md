# Midway through an upgrade, nearly full disks refused a repeat

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** An acknowledged chunk that was sent again through a server of 0.5.0 got 429, with 3 MiB free on each disk.

**Cause.** [The fix for full disks](open-trace-refuses-a-chunk.md) let only votes that are marked as a repeat's use the last room, and 0.5.0 neither sends nor reads that mark.

**Fix.** Until every member is upgraded, no server sends the mark, and a holder takes any write whose only news is votes for a repeat.

**Test.** `variants::a_repeat_without_its_mark_…` in `crates/store`. The finder's script ran against the real 0.5.0.

**Cost.** Not measured. Midway, such a repeat takes a little room in each term, since no final vote follows. A holder of 0.5.0 with no free byte refuses it, as that release always did.
