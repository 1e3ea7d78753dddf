# An open trace refused its own chunk on full disks

**Found by** the audit, in the scene `three` with seed 9005. A tester of clients' records (a model) then showed that it needs no restart.

**How it showed.** One of three servers was paused for 4 s. Later the disks filled to the last byte, and acknowledged chunks got 429 when they were sent again.

**Cause.** Any change of a holder begins a term, in which a repeat saves a vote. That vote [cannot be left out](bug-resend-refused-on-full-disks.md), and it needed free space.

**Fix.** While there is room, each server sets 256 bytes aside for each record of an open trace, in the file `store/spare`. A repeat that finds no room votes in that space.
Once that vote is saved the bytes are known to be chosen, and a *final* vote says so for good. Later repeats write nothing, so each chunk uses its share once, however many terms follow.

**Rejected.** Two first-hand copies of one term could stand for the vote. But repair ends that proof, and torn frames and failed writes that return at a restart can forge it.

**Limit.** The catalogue's own reserve comes first. If that has been used by more than the spare room, or the quota has no file left for a pack, the repeat is still refused. So is one whose holders run 0.5.0.

**Test.** `variants::repeats_are_taken_in_term_after_term_…` in `crates/store`.

**Cost.** 128 KiB on each server that holds a trace, and under 1% of an open trace with chunks of 30 kB. That much more is written, off the path of uploads. The time was not measured.
