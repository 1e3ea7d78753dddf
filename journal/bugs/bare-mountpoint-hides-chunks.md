# Servers on bare mountpoints took uploads that then vanished (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Three servers started before their volumes were mounted, joined as new and acknowledged chunks. Once the volumes were mounted over them, those chunks had no copy in reach.

**Cause.** An empty folder is a new server, and took data at once, however many had appeared in the folders of servers that were still needed.

**Fix.** Once that is so on two or more machines, those servers hold no data, each until its old one is forgotten. A trace does not wait for a server that has taken no data in its time. One such machine alone is one lost disk, which the copies allow for.

**Test.** `custody::folders_that_turn_up_empty_on_two_machines_…` in `crates/control`.

**What did not work.** With only the first rule, 31 of 512 reads got 503 after the remount, since the newcomers still counted as possible holders. Releasing all of them once one old server was back left 7.

**After the remount** the newcomers stayed needed until someone forgot them. Now an old server's return to its folder dismisses those that ran there meanwhile.
One that was held back from its first moment has nothing, and leaves at once. The first may have taken data, so it counts as a wiped disk, and leaves after a complete count.
The test is `custody::servers_on_bare_mountpoints_leave_…`.

**Cost.** They still join, since refusing to start would also keep out two machines that were really wiped. A returning server may take no new data until that count.

**Left.** [Two stand-ins that both took data](remounted-servers-are-held-back.md) stay needed, since they may have both copies of something. On three machines uploads then get 503. Status gives the cure: start the hidden folders elsewhere, and drain them.

**Failed attempt.** The catalogue [knows which server of a folder came first](stand-ins-return-and-take-data.md), so those were no longer held back. Uploads on three machines then got 200.
But the first may be the one on the bare mountpoint, and the catalogue sees the same starts either way. With three of seven servers like that, `forget` lost 8 of 256 acknowledged chunks, and none without the change. It was undone.

**Outcome,** by [one cluster id](../one-cluster-id.md), which replaced the fixes and tests above. The catalogue remembers each name's mount, and a folder beneath it waits outside. Empty folders on the same mount are wiped disks, and are held back as before.
The test is `founding::a_server_whose_volume_is_not_mounted_...` in `crates/cli`.
