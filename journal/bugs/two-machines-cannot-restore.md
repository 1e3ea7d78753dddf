# Of two machines, a lost one could not be restored (closed)

**Found by** a tester of the cluster's fixes (a model) that had not written the code. The fix of
[copy-joins-original](copy-joins-original.md) had brought it in.

**How it showed.** The backup was refused on a new machine, and the cure, `cluster forget`, got 503 for lack of a majority.

**Cause.** A copy from before its server's last start was always refused elsewhere.

**Fix.** With two voters it is let in if nothing listens at the last address. It then catches up as any old disk does.

**Left, and why no server can close it.** A lost machine that is silent and a paused one look the same from outside, and a backup that is
restored is the same as one that is tried. A copy must not take a paused twin's place, so someone has to say which it is. With more
machines that is `cluster forget`. With two it is `--take-over` on the survivor and then `forget`, which the error names. That loses
nothing, since every change was on both.

**Test.** `histories::an_old_backup_of_one_of_two_machines_...` in `crates/control`. It failed before.
`a_take_over_lets_the_backup_of_a_silent_machine_in_...` follows the cure.

**Cost.** With two voters, an old copy that is tried while its original is stopped takes its place until it is stopped in turn.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. Under the lost server's `--name` the backup catches up by itself. Under another it waits, and names `cluster recover`.
The test is `names::of_two_machines_...` in `crates/control`.
