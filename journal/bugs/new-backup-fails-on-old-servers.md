# The new `backup` command failed on servers of 0.5.0

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** "Hit the end of buffer". A nightly backup that runs on a server's machine meets that as soon as its binary is replaced.

**Cause.** [The fix for shared URLs](backups-share-a-place.md) added two fields to a backup's plan: the cluster's id, and the backup that it was restored from.

**Fix.** If the plan lacks them, the command takes the id from the status, and asks whether the cluster has restored the latest backup or that one's source.

**Test.** `backups::released::servers_of_the_last_release_…` in `crates/cli` cuts the two fields off with a proxy. The finder's script ran against the real 0.5.0.

**Cost.** Not measured. Against such servers, each reading of the plan also has the copies counted. The command of 0.5.0 still refuses a URL at which a later one has made a backup.
