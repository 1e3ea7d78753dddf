# A seal, backup, restore or repair of a long job passed `--memory`

**Found by** two testers (models) that had not written the code.

**How it showed.** The seal of 32 ranks with four days' saves took servers of 512 MiB to 799. A backup beside a job of two hours took one of 256 MiB to 411. Snapshots, restores and repairs did the same.

**Cause.** Each listed whole groups of 16 ranks, many at once, at about 250 bytes a chunk, and none of that was in the memory ledger. A backup listed 64 groups into one reply. Matching a manifest, measuring an upload and counting a prefix also held whole groups.

**Fix.**
- A group of over 16,384 records is listed a few ranks at a time (`store/src/pieces.rs`). The requests are those that 0.7.0 has: `Only::From` for ranks, `Compare` for a group's size, and `Look` for votes, if a key is contested.
- What still grows waits in the ledger first: one rank's listing, and the group's manifest or list of items.
- Repair and the local walks go through the index by a cursor.
- Backups and restores ask for a page in parts. A server of 0.7.0 refuses the parameter, and is then asked for the whole page. The backups' format is unchanged.
- A restore's bundle is admitted by its records as well as its bytes. With parts alone, a restore still took 315 MiB of 256, and now takes 236.
- A long batch is given time by its size, so three holders no longer do the same seal after one second.

A cursor by key between servers would bound even one rank's listing. It was not built: 0.7.0 would have to list the whole group for each piece, and the manifest, at 64 bytes a chunk, is already larger than one of 16 ranks at 400.

**Cost.** Three local servers of 256 MiB on three cores of a busy machine, unoptimised builds, alternately:

| Seal | Before | After |
|---|---|---|
| 65,536 ranks of 3 chunks | 0.45 to 0.56 s | 0.45 to 0.58 s |
| 16 ranks of 30,000 | 2.0 to 2.5 s, 237 MiB | 1.8 to 2.0 s, 119 MiB |

The testers' seal now peaks at 317 MiB, of which uploads had taken 281, and their backup at 186. A long group takes up to 16 rounds of calls for one, with the same bytes. A holder that has restarted or joined first asks for the size, which is one round trip.

**What is left.** A group's ranks are taken to have equally many chunks, so one with nearly all of them is listed with too little reserved. A piece of work larger than a server's room runs alone there, and is not refused. Reading a sealed group's manifest takes 40 bytes a chunk outside the ledger. Adopting a server lists whole groups.

**Tests.** `long_jobs::work_on_a_long_job_stays_within_the_memory_that_it_has_waited_for` counts allocations. The others in that file check pieces, parts and contested keys. With pieces of three records, the store's other tests pass too, but for four that depend on the pace of repair.
