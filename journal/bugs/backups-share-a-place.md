# Two backups or two clusters were let into one URL

**Found by** a tester of the operator's tools (a model) that had not written the code.

| How it showed | Cause | Fix |
|---|---|---|
| Two backups got one number, and the older one's `--keep` removed the newer | The number came from a listing made before the mark | A backup lists again after its mark, and starts over if another has begun or ended. `--keep` never removes its own backup or a later one |
| Two clusters both made their first backup, and one's was removed | Only finished backups were compared, and only at the start | A manifest names its cluster. A backup looks for another's before and after it writes its own, and takes that back if it sees one |
| A restore of backup 1 was let in, and removed backup 2 | Histories were compared by their last ids, which uploads do not change | A cluster with another id must have been restored from the latest backup. One that was recovered or moved must have that one's source, and all its chunks, pins and labels |
| An earlier copy of a home was let in, though it lacked a pin or chunks of an open trace | A home's copy keeps the cluster id, so nothing was compared | Every copy skips a million run numbers, and a cluster that has done so since the backup is compared |

`--keep` also leaves alone the backups of any cluster from which its own did not take the URL over, as may lie there if no manifest could be read for a while.

At first only open traces were compared. A tester of the fix (a model) got an older copy in beside a trace that was sealed and had failed to build.
The same tester saw a pin lost that way, so the two catalogues are now compared too. The copy of a home was found by reading, while fixing that.
Another tester of the fix (a model) found that a backup of 0.5.0, which names no cluster, then refused its own cluster after an `unpin` or damage. One that has skipped no runs now counts as the same.

Two homes of 0.3.0, whose ids have no random tags, were suspected too. Release 0.5.0 already refuses the second of two copies of one, since an upgrade gives out a tagged id. A test now holds that.

**Tests.** `backups::meddling::a_backup_amid_another_…` and `of_two_clusters_…` in `crates/cli` try each point at which a second command can come in. `backups::keep` has the restores, the pins and the homes.

**Cost.** Not measured. A backup lists the folder `backups` six more times. If two clusters write their manifests at the same moment, both may fail.
A trace that is unpinned between a move or recovery and the next backup looks like one from before its pin. That backup is refused until the trace is pinned again, and the refusal says so.
