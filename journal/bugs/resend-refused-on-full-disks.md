# A repeated upload was refused on nearly full disks

**Found by** a tester of the core (a model) that had not written the code. It came with the fix of [two-variants](two-variants.md).

**How it showed.** After a restart, with two disks filled past half of their reserve, an acknowledged chunk got 429 when it was sent again.

**Cause.** After a change of membership a repeat saves a vote too, and votes stopped at half of the reserve, as results do.

**Fix.** A write of nothing but votes may use the disk to its end. The vote cannot be left out: bytes that every holder has may still be
what a failed upload left, and only the vote ranks them above a rival on a server that is away.

**Test.** `variants::a_repeat_after_a_restart_…` in `crates/store`.

**Cost.** Repeats take about 20 bytes a chunk of the last room. The catalogue's own reserve stays whole. Two disks with no free byte at all still refuse the vote.

**Why the vote is not skipped on a full disk.** That would need proof that the bytes were acknowledged before, or that no rival can turn up. First-hand copies on two disks are none: both writes may have ended after their term,
unseen by an upload of other bytes, which left a higher vote on a server that is away. Nor is hearing from every server, since a backup can bring such a vote back. The acknowledged bytes would then lose. A refusal loses nothing.

**Failed attempt.** No vote was saved where two servers had the bytes and none had a rival. The expected failure then passed.
But with one old disk the acknowledged bytes lost to a failed upload's, as `variants::a_repeat_of_what_every_holder_has_…` shows. It was undone, and the test stays as a guard.

**The refusal's figures.** It once had no usage, limit or request. Writes that each fit can fail together, and the second look at the disk then found room, and so gave no figures. That error now carries them, with what is used as the limit.
`outages::a_refusal_for_lack_of_room_has_figures_…` in `crates/store` failed before.

**Outcome.** That refusal stayed until [room was set aside](open-trace-refuses-a-chunk.md). `variants::a_repeat_that_finds_no_free_byte_…` shows its figures and cure, that the key still refuses other bytes, and that the repeat is taken once one disk has room.
