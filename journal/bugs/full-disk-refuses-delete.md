# With no free byte, `delete` and some questions are refused (partly open)

**Found by** a tester of the store (a model) that had not written the code. It had been written into the promises as a limit.

**How it showed.** On a home whose disk another program kept filling, `delete` and every other command failed with "the catalogue cannot be written". Nothing was lost.

**Cause.** The catalogue gives up a piece of its reserve for each write, and the other program takes what is left over, until none remains. Each command then needed new blocks for the log, the identity, its address and the claim's lobby.

**Fix.** None of the four needs a block now.

| What | With no free byte |
|---|---|
| The log | Is written whole into `control/raft.in-place`, which a lone server allocates ahead and never gives up. Writes take turns between two pairs of its quarters, so a torn one spares the last. The first write that fits the usual file again vacates it |
| The identity | Stays as it is. It was renewed only so that copies show |
| The address | Is not announced. Other commands wait for the lock, for up to 60 s |
| The lobby | Is left out. Files were already changed without it on a full disk |

The file is made only after this release has joined the catalogue, since an earlier one would not look there. A server with peers does not use it.

A second reader (a model) removed the file while it held the log. The home then went on in silence from the stale usual file: a deleted trace was back, and a pin was gone.
An empty `raft.behind` now marks that time, and a start that finds the mark and no log in place is refused. Removing the stale file would also have shown the loss, but left nothing to go on from.

**Measured.** On a tmpfs and on ext4, with the reserve gone and a program that writes without pause, the build before ran 0 of 30 commands (tmpfs only). This one ran all 30, and then three deletes and a question.

**Attempts.** [Smaller pieces, and slicing again for each block](full-disk-fails-work.md). The first gave five times as long, and the second was dropped.
A stock of files that are allocated ahead would run out as the reserve does. Space set aside past the log's end would too, since only a new file makes the log shorter.

**Tests.** `a_home_with_no_free_byte_deletes_…` and `raft::in_place::tests` in `crates/control`, and `a_home_answers_and_deletes_after_…` in `crates/cli`.

**Cost.** A home takes 2 MiB more, and six times its log beyond that. On such a disk each change writes the whole log twice.

## Open

- A file system that copies on write needs a free block to overwrite one, and the claim on the folder is a new empty file. So `delete` can still fail on ZFS and Btrfs, on XFS, which makes no file when it is full, and if the other program takes every inode. This is by reading, and none of the three was tried.
- A home that has never had 8 MiB free has no such file.
- A question whose lost tiles fit neither disk nor memory is refused, since tiles have to be somewhere while they are read.

**Way round.** Stop the other program, or remove `store/cache/` while the server is stopped.

**Expected failure.** `tests/known_issues/cluster/full-disk-refuses-delete.py`.
