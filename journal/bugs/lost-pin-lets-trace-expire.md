# A pin that a rollback loses lets its trace expire (open)

**Found by** a tester (a model) that had not written the code, from a lead of [voters that are rolled back together](rolled-back-voters-forget.md).

**How it shows.** `retention --events` is set, and a trace is pinned. All voters' devices then go back to snapshots from before the pin. The cluster starts, expiry is still on, and it deletes the trace, whose chunks had survived. A lifetime that was lengthened after the snapshots is lost in the same way.

**Cause.** A copied folder, a restore and a recovery all end expiry, since each may lack a pin. A device's rollback is none of these. Each disk is bit for bit what a power loss at that moment leaves, so the cluster cannot tell the two apart, and must do the same after both.

| Option | Outcome |
|---|---|
| After every start of all servers, keep the traces that exist until an admin sets `retention` again | It is the only complete fix. But a power cut would then stop their expiry, and so would every restart of an `--alone` server. Disks that are sized for the lifetime would fill, and a restart would no longer go on by itself. It needs one field in the catalogue, set by `NoteColdStart` and cleared by `set_retention`. Not built |
| Do so only after a long gap | A rollback of a few seconds can lose a pin too, and a night without power is long |
| Count ages anew from the start | The pin is still gone, so it only deletes later |
| Let the pinning client be the witness | Any client could then stop expiry, and the one that pinned may never call again |

**What an operator can do.** Before any server starts, replace each rolled-back folder by a copy (`cp -a`). The servers then wait for `cluster recover`, which ends expiry. Check the pins, and set `retention` again. That kept an overdue trace in one try.

**Test.** The expected failure under this name.
