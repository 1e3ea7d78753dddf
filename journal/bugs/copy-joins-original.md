# A copy of a folder took its twin's place (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A backup that was started elsewhere replaced the running servers, and took acknowledged chunks away with
it. `cluster up` on a copy gave the original's URL, so `delete` there hit the original.

**Cause.** Whoever had a server's id was that server. `cluster up` took any 200 on the port for its own child's.

**Fix.** Each connection begins with a card: the process, its place, and what its folder remembers of earlier starts, in
`control/starts`. A peer lets a start in another place in only on evidence that the last one is over: its address refuses, it
was stopped in order, or the folder is the same inode. A folder that has missed a start is refused in any other place. The
leader checks again before it commits a join. A refused server ends, and names the cure. `cluster up` asks `/readyz` for its
child's pid.

A clone of a whole device has the same inodes, so a folder's mark also takes in the serial that Linux shows for its disk or volume.

**Left, and why no server can close it.** A clone with the same serial or none, such as a virtual machine's image may be, beside a
paused twin, reads the same bytes and meets the same silence as a disk that was moved after a crash. That has to be let in, so
the clone is too. A copy whose twin has ended and not run since is a move.

**Tried.** Taking the same inode as evidence only on the same machine. No scenario in `crates/control` failed for it, and by its rule the clone is refused. But so is every volume
that is attached to another machine after a crash: that server would end until someone ran `forget`, or `--take-over` with two voters. That is an ordinary repair, which
the manual allows, and a clone beside a paused twin is not. So it was not taken.

**Test.** `histories::a_copy_does_not_displace_a_twin_...` and `a_server_moves_once_...` in `crates/control`, which fail with
the check turned off; `restores::a_backup_is_refused_...` in `crates/cli`; `ripplecast-seeded histories`; and `device::tests` in `crates/server`.
A clone needs root, so the control of the expected failure is what tries one.

**Cost.** Two small synced writes at a server's start and one at its stop, and none for the embedded server. A folder that is
copied off a crashed machine which stays silent, or an old backup on another machine, needs `cluster forget` first. The
greeting between peers has changed.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. A folder is bound to its server's name, by default its host and path. So a clone on another machine is a new server, and the paused one keeps its place. A clone that is given the same `--name` is a move by the operator's word, and its twin exits when it returns.
The test is `names::a_clone_under_another_name_...` in `crates/control`.
