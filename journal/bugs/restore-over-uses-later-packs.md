# A backup that was unpacked over the folders keeps later chunks (a limit)

**Found by** a tester of the operator's tools (a model) that had not written the code. 0.3.0 had it.

**How it showed.** A trace was open in a backup and took a chunk afterwards. After `tar -xf` over the folders that chunk still read, and other bytes under its key got 409.
The manual said that later packs are not used.

**Cause.** Packs are disowned by their trace's id, which such a trace keeps.

**What changed.** Only the manual: a restore begins with emptied folders, and it says what becomes of packs that are left. The servers do as before.

**Why.** Those are chunks that were acknowledged for that very trace. An old `control/` beside newer packs is also what a server has whose catalogue alone was put back,
and there, hiding them would lose confirmed data.

**Failed attempt.** A file in `roll/` held the next pack's number. Unpacking a backup put it back, and packs from that number on were left out. The expected failure then passed.
But where only two of three servers had `store/` and `roll/` unpacked over them, and the catalogue was current, an acknowledged chunk that lay on both disks got 404, and other bytes under its key got 200.
Today that chunk is read, and they get 409. A loss and a second value are worse than a chunk that outlives a restore, so it was undone.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. Such servers now wait for `cluster recover`, which keeps every acknowledged chunk of an open trace. The 409 is true: that key was acknowledged with other bytes. `backup` and `cluster init --from` give an exact point in time.
The test is `founding::a_backup_that_is_copied_over_...` in `crates/cli`.
