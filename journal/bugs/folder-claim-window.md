# A holder could change a folder that it had lost, or stop holding one that it had

**Found by** the project's own records, and by a tester of disks (a model) that had not written the code.

**How it showed.** After a mount was away for 20 ms, a healthy server never touched its claim again, and a second host took the folder. By reading, a holder that is suspended between
its check and a rename or removal acts on the next holder's files.

**Cause.** The touching thread ended at the first "not found". The check and the change were two system calls.

**Fix.** The thread runs as long as the claim is held. A file is removed or renamed by way of a folder of the holder's own, `held-by-*`, which the next holder removes before it reads anything. So the change itself fails.

**Tests.** Two in `disk::claim::tests` of `crates/store`.

**Cost.** One more rename for each. Where that is impossible, because a part of the data folder is another mount or the disk has no room for a name, the old window remains. It was not tried on real NFS or Lustre.
