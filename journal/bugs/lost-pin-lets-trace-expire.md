# A pin that a rollback lost let its trace expire (open)

**Found by** a tester (a model) that had not written the code, from a lead of [voters that are rolled back together](rolled-back-voters-forget.md).

**How it showed.** `retention --events` is set, and a trace is pinned. All voters' devices then go back to snapshots from before the pin. The cluster started, expiry was still on, and it deleted the trace, whose chunks had survived. A lifetime that was lengthened after the snapshots was lost in the same way.

**Cause.** A copied folder, a restore and a recovery all end expiry, since each may lack a pin. A device's rollback is none of these. Each disk is bit for bit what a power loss at that moment leaves, so the cluster must do the same after both.

**Fix.** Where it cannot be proven that no confirmed change is missing, the traces that exist are held from expiry, with their what-ifs, until an admin sets that lifetime again. `cluster status`, `retention` and the log give the command. Later traces expire as usual, and `delete` works.

The proof is a voter in every majority that *vouches* (`control/src/pins.rs`). One does if it has run all along, or has caught up from enough that do, or if its witness agrees with its log.
The witness is a file in the machine's memory with a hash of the log's last entry and its leader's tag. It has two while a write is under way, since a kill may leave either.
A start that has no proof removes the file, and makes one only once the hold is committed, so a start that is cut short launders nothing.

Two more ways to the same loss were found by reading, and are closed by the same rule:

- Two voters of three are rolled back, while the third runs on, cut off and without the pin. No start is cold then, and that one may still lead.
- `cluster recover` took a rolled-back disk for one that is known to be the latest.

A tester (a model) of this fix found a hole and a needless hold:

- Servers moved to copies of their folders, took a pin, and went back. Witnesses were named by folder, so the old ones still agreed. They are now named by server.
- Two voters of five rebooted while a third paused, and only those that had answered at the start were asked. A late one now counts too, for up to 30 s, if it has caught up with the leader without giving up an entry. So if the late one led, there may still be a hold, since its last entries may have been confirmed.

Nothing else deletes on such a catalogue's word. Packs are freed only under ids that it has issued, and a lost id has another tag. A drain that was called off only moves copies.

| Rejected | Why |
|---|---|
| Holding at the note of a cold start, as this page first proposed | It misses both ways above, and holds after every restart of an `--alone` server |
| Holding only after a long gap | A rollback of a few seconds can lose a pin too, and a night without power is long |
| Counting ages anew from the start | The pin is still gone, so it only deletes later |
| The pinning client as the witness | Any client could then stop expiry, and the one that pinned may never call again |
| Trusting any log that is at least as long as the witness says | A folder that went on elsewhere, and was rolled back to any time since, would pass |
| Making the cluster unhealthy | Scripts wait for health after a power loss, and the cluster does work |

**Cost.** After a power loss of most voters, disks that are sized for the lifetime fill unless an admin acts. The same follows a stop of all servers to upgrade from 0.7.0, and a restart of most voters in new containers or on a shared file system.
Each write of the log also writes 32 bytes to memory twice, and a round of expiry that has work asks the voters once, and once more for each trace. Nothing grows with the cluster.

**What no start can see.** A virtual machine that goes back with its memory never starts. Nor can a host tell that its server went on from another host, or as another user, if it then gets the folder back exactly as it left it, with no reboot between. For most voters at once, that loses a pin as before.
Holding each witness's start against the one that the longest log lists would show it where they moved in turn. That was not built.
The expected failure under this name shows that case on real processes. Where all go on at once, the old hosts see exactly what a plain restart leaves, so only a hold after every restart would close it.

**Tests.** `scenarios::expiry` in `crates/control` has both twins, kills in the midst of writes and the two further ways. `retention::a_trace_whose_pin_a_rollback_has_lost_…` in `crates/cli` has the real witness.
The seeded scene of expiry and the audit now set `retention` again when they are told of a hold, and the scene fails if one machine's fault brings one.
