# An open trace refused its own chunk on full disks

**Found by** the audit, in the scene `three` with seed 9005. A tester of clients' records (a model) then showed that it needs no restart.

**How it showed.** One of three servers was paused for 4 s. Later the disks filled to the last byte, and acknowledged chunks got 429 when they were sent again.

**Cause.** Any change of a holder begins a term, in which a repeat saves a vote. That vote [cannot be left out](resend-refused-on-full-disks.md), and it needed free space.

**Fix.** Before a server writes a record of an open trace, it sets 320 bytes aside in the file `store/spare`. A repeat that finds no room writes its vote over those bytes, in place,
so it needs no free block and no inode. The store reads such votes as a pack like any other, and moves them to a file once there is room.
Once that vote is saved the bytes are known to be chosen, and a *final* vote says so for good. Later repeats write nothing, so each chunk uses its share once, however many terms follow.

After a power loss, a pack's last frame is written again, since its fsync may have failed. The new test showed that this needed room too. With none, the frame is now synced, dropped from the page cache and read back.

**Failed attempt.** At first the file was cut, and the vote went into a pack in the room that came free. The catalogue's reserve or another program could take that room first, and a new pack needs two inodes.
Cutting is now only the way out on a file system that copies on write, where no test has tried it.

**Rejected.** Two first-hand copies of one term could stand for the vote. But repair ends that proof, and torn frames and failed writes that return at a restart can forge it.

**Tests.** `variants::repeats_need_no_room_…`, `variants::repeats_are_taken_in_term_after_term_…` and `spare::disk::tests` in `crates/store`.

**Cost.** 128 KiB on each server that holds a trace, and about 1% of an open trace with chunks of 30 kB. That much more is written during uploads, with no fsync. The time was not measured.
Votes in the file are also held in memory. Release 0.5.0 does not read them, so a server that goes back counts as on an old disk. A tester of the fix (a model) found that 0.5.0 may then give a file the name of such a pack. The file now takes its place.
