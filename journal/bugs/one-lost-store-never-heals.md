# One lost `store/` kept an open trace unavailable

**Found by** load runs of two testers (models) that had not written the code. It came with the fix of [written-off-beside-old-disk](written-off-beside-old-disk.md); 0.3.0 heals.

**How it showed.** A server misses an upload of an open trace, and catches up. At a later restart of all, another has lost `store/` but kept `roll/`, or has one flipped bit in a frame's head.
The trace's reads and uploads got 503, though each chunk had two sound copies. `under_replicated` stayed 1, and a machine that died later stayed needed.

**Cause.** The server that lost its packs wrote one of only two copies of that upload, so it was thin for the trace, and stayed so after repair had made the third. The others have restarted, so their
disks may be old. Only a complete count ends that doubt, and no count is complete while the lost packs may hide something (`is_dark` in `crates/store/src/health.rs`).

**Fix.** The catalogue withdraws "thin". A holder's reply to a write gives its epoch, and the upload needs a note of at least that epoch. A count at a later epoch therefore sees whatever a note stands for.
If each server then finds its holders equal to it, or has finished a round of repair in that epoch, `WithdrawThin` ends the earlier epochs' notes and begins a new epoch, whose count can end the rest.
A server that is covered is not thin either, since all that it had was counted on two others. A take-over makes all servers thin and strikes all authorities, since the lost voters may have known of such notes.

**What did not work.** Leaving the restarted servers out of the rule gives 404 for an acknowledged chunk. Equal digests alone never occur under load.

**Tests.** In `crates/store`, `power_loss::a_withdrawn_note_…`, `no_upload_slips_past_…` (200 seeds) and `a_count_finds_three_copies_…`. In `crates/control`, three in `custody`.
In `crates/server`, `collect::a_lost_store_is_made_good_…`. The whole-cluster simulation has the new check `rolls`.

**Cost.** One or two more epochs after a fault that met an upload. Uploads then wait for their third copy again, so a holder that stays slow holds them up for a second after each withdrawal.
Under load the leader spaces those out, to a minute. Not measured. The catalogue has a new command, and a write's reply a new field, both in the unreleased version 4.

**Left.** If the packs go while there really are only two copies, as always with two machines, and the other keeper restarts too, nothing shows that its disk is not old. The trace then waits for the packs.
The refusal gives the cure: stop the server that lost them, remove their files in its `roll/`, and start it. `tests/known_issues/cluster/one-lost-store-never-heals.py` is the expected failure, and reads the chunk again with `--cure`.
A restart of the third server is enough to keep the count from ending: [lost-store-beside-one-restart](lost-store-beside-one-restart.md).

## Closed as a refusal with its cure

The wait is right, and stays. The status now names the server, and it and the 503 give one command, `cluster forget --lost-packs SERVER`, which takes the packs off the roll while the server runs.
It needs no change of the catalogue: the server has restarted since it took those records, so its groups are in a new term, and it stays in doubt until the next complete count.
A pack that is there and cannot be read is given up too, and is used again if a scrub can read it. `waits::packs_that_were_lost_…` in `crates/cli` runs the command that is named, for both scenes.
