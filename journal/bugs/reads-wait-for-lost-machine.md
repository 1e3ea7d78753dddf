# After an upgrade, an open trace cannot be read while one machine stays off

It is a cost of the fix of [two-variants](two-variants.md), and a case of [power-loss-stalls-open-traces](power-loss-stalls-open-traces.md).

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Five healthy machines of 0.3.0 with an open trace are stopped for the upgrade, and one does not come back. Each read of an acknowledged chunk without its hash gets 503, though it has two or three live copies.
0.3.0 reads them. Nothing is lost, and the wait ends when that server returns or is forgotten.

**Cause.** Earlier releases did not note which uploads had only two copies, so the upgrade makes every server thin. All have also restarted, so any one may be on an old disk.

**Why the live copies are not given out.** They may be what a failed upload left, which repair has spread, while the acknowledged bytes are only on the machine that is off, and were on one whose disk went back.
The live disks are the same in both cases, and 0.3.0 stored nothing that tells them apart: its `under_replicated` was never written down. `variants::bytes_that_all_live_holders_have_…` in `crates/store` builds that state.
A wait is better than other bytes. [Trusting restarted servers](power-loss-stalls-open-traces.md) ended the wait, but gave "absent" for an acknowledged chunk and a key two values, so it was undone.

## Closed as a refusal with its cure

The wait is right, and is one of the manual's limits. The status now gives the whole command, with the ids of all needed servers.
`waits::after_an_upgrade_reads_wait_…` in `crates/cli` runs the command that is named, and finds the cluster whole afterwards.
