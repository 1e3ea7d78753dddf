# No backup had any topology

**Found by** a tester (a model) that had not written the code.

**How it showed.** Backup, `--check` and restore all succeeded. Afterwards every question to a what-if of a switch was refused, and `diagnose` named no switch.

**Cause.** A backup copied a list of the catalogue's fields, and topologies were added to the catalogue but not to the list.

**Fix.** `adopt_history` takes the catalogue apart with patterns that name every field, so a new one does not compile until it is kept or left out. Each backup has the whole catalogue, so the next one at any URL has the topologies.
One that has any is marked as version 8 even during an upgrade, so that 0.7.0 refuses it rather than dropping them.
Backups that a server of 0.7.0 listed cannot be mended. Taking, checking or restoring one warns of that, and the last two name the runs that need a topology.
`restep NAME --name NAME --topology FILE` gives it back, and needs no events.

**Tests.** `backups::random_use` and `backups::released` in `crates/cli`, and `topologies::a_copy_keeps_…` in `crates/control`.

**Cost.** A backup's catalogue has each different text once.
