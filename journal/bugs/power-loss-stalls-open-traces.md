# After a power loss, open traces wait for the last machine

It was a cost of the fix of [two-variants](two-variants.md), which stays, since two acknowledged values are worse than a wait.

**Found by** a tester (a model) that read that fix, and had not written it.

**How it showed.** Five servers are killed during an import, and four return. Uploads to that trace got 503, even of chunks that were acknowledged, and the repeated
import did not end. 0.3.0 ends it.

**Cause.** Any of the four may be on an old copy of its disk, and so may lack bytes that only it and the fifth acknowledged. That doubt ends only when every needed server answers.

**Why two copies are not enough.** Take a key that none of the four has. Either it is free, or the fifth and one of the four acknowledged it, and that one's disk went back to just before.
Disks and catalogue are the same in both cases, and in the second, taking other bytes gives the key two values. An interrupted import nearly always has such keys.

**What did not work.** Acknowledging bytes again if two live holders have them and no rival is seen. Repair also spreads what a failed upload left, so those
bytes can be on every live holder while the acknowledged ones are away. With that shortcut,
`variants::bytes_that_all_live_holders_have_…` in `crates/store` got a second value acknowledged. It stays as a guard.

**Fix.** An upload waits for its third copy (`store/src/lapse.rs`). If that fails, or takes a second longer than the first two, the catalogue notes the two keepers as *thin*
before the upload is acknowledged. All that a server which is not thin took was written on two other machines. At most one of those is on an old disk, so doubt no longer matters
while only that server's machine is away. A seal needs the same for what it fixes. With under three machines repair makes do with two copies, so all servers are thin then.

**Tests.** `power_loss::*` in `crates/store`, where one of the four is really on an old disk, and `custody::servers_are_thin_…` in `crates/control`.

**Cost.** An upload takes as long as its slowest holder, until its keepers are noted. A paused or hung holder costs each upload under way about a second, and a commit for each keeper.
Batches of one 30 kB chunk to three local servers took a median of 11.8 to 12.8 ms, against 5.3 to 7.2 ms with 0.3.0, in three pairs of 300. That includes the cost of two-variants.
The machine had three times as much work as cores, and the new binary was a test build, so it is an upper bound.

**Left.** The wait remains if the machine that stays off is thin. The note is now [withdrawn](one-lost-store-never-heals.md) once repair has made the third copy, so that is only
if the power fails before then, or within seconds of it under load. While there are really two copies, the argument above leaves no other answer.

**Failed attempt.** Restarted servers were trusted, in `may_hide_data` and `can_cover`. This expected failure then passed, as did those of three other waits.
But 9 of the store's 59 tests failed: an acknowledged chunk was called absent, and a key took a second value. It was undone.

## Closed as a refusal with its cure

The wait is right, and is one of the manual's limits. The status now gives the whole command, with the ids of all needed servers.
`waits::after_a_power_loss_uploads_wait_…` in `crates/cli` runs the command that is named, and finds the cluster whole afterwards.
