# `--keep` deleted the data of backups that it kept

**Found by** two testers (models) that had not written the code, one of the seams between features and one of the libraries.

| How it showed | Cause | Fix |
|---|---|---|
| After one failed `stat` or `opendir`, the data of some or all backups was gone, with exit 0 | `object_store` lists a folder without the entries whose `stat` fails, and a missing folder as empty | Folders have code of their own, in which every failure is an error. A listing that allows a removal must show the mark that was just written |
| A backup that began while `--keep` was deleting relied on objects that then went | The marks were looked at once, before the deletes | `--keep` writes the keys that are to go into a mark, and then looks. A later backup reads that list, and writes such an object under another key |
| A sound backup was removed, and a damaged one kept | Backups were counted by name | Only those count that are read back sound |

A lock was rejected. One that a killed command leaves would stop all backups until a clock ends it, and a paused command would then still delete. The list stops nothing, and needs no clock.

Reading every kept bundle each night would undo what increments save. A bundle that all removed backups have too is left out: if it has decayed, none of those was sound either.

**Tests.** `backups::meddling` in `crates/cli` fails each file call of `backup --keep` in turn, with a seeded error, with "no such file" and with a kill.
It also pauses the command at each listing, rename and removal while a second backup runs. `backups::keep` has the damaged backups.

**Cost.** Not measured. A `--keep N` that removes a backup reads the data that the last N backups added. The folder `backups` is listed about 16 times where it was listed 3 times.
Backups have format 3, so 0.5.0 refuses a URL once this release has used it.
