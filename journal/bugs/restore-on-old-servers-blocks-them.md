# A restore that an old server could not read was refused only at its end

**Found by** a tester (a model) that had not written the code. A cluster still had a server of 0.7.0, and was given a backup of 0.8.0. All data was sent before the refusal, and the cluster then gave 503 and took no other backup.

**Cause.** The catalogue's version was checked only by the change that completes the restore.

**Fix.** The command first holds the backup's version against every listed server's release. That works through an old server too, and costs one status.

**Test.** `a_client_can_tell_beforehand_…` in `crates/control`. The whole command was tried only by the tester's script, which needs 0.7.0.
