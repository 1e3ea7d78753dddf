# A backup failed if a small run was deleted meanwhile

**Found by** a tester of the fixes (a model) that had not written the code, in a record of clients' calls. The [fix of `--keep`](keep-deletes-needed-data.md) brought it in, and no release had it.

**Showed as** "bundles/... is missing or damaged", in 10 of 36 backups under load.

**Cause.** To leave the run out, the backup reads back an archive that it has just written. It looked for that only in the listing from before it began.

**Fix.** It also looks among the keys that it has written.

**Test.** `shelf::tests::a_backup_reads_back_what_it_has_written_since_its_listing`.

**Cost.** One look-up in memory for each read.
