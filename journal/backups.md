# Backups

Until 0.4.0 a backup was a copy of every folder of a stopped cluster. It needed the same number of servers again, and a copy that was started looked like its original, which caused most of the known losses.

## What is copied

| Option | Outcome |
|---|---|
| Each server copies its packs | Rejected. It stores three copies, packs are rewritten and move during the copy, and every server needs the bucket's keys |
| Export traces, import them again, and repeat the runs | Rejected. Runs of an earlier model cannot be made again, and ids would change under open uploads |
| Copy only what references from the catalogue lead to | Rejected. A reference that is overlooked would be a silent loss. They serve as a check instead |
| List each owner's records with the inventory that proves absence | Chosen. It knows no format, so summaries of expired traces need only be blobs of their trace |

A listing cannot show what is already lost, so it is held against all that the catalogue leads to: every chunk and manifest of a seal, the graphs, and the blobs in each run's manifest.

At first only the top blobs were checked, and the rest relied on a proof that no server hid any. The test under load failed on that: one server had restarted, another was paused, and the backup waited for good,
though every blob was there. Blobs count as saved with two copies and no note says which, so that proof fails just when a backup is most wanted. Following the references needs none.
An open trace still waits where its uploads would, since nothing refers to its chunks.

Votes are not copied. Their terms are versions of the old catalogue, and could outrank every vote of the new cluster. The bytes that lost are dropped instead.

## Objects

One object for each 30 kB chunk would be a hundred million for an hour of the ocean model, so records go in bundles of 4 MiB. A bundle is named by the hash of its list, which is known before its bytes are read.

Cutting the list at fixed or content-defined places needs no earlier backup, but a job that adds one chunk to each rank changes the last bundle of every group, which for a young trace is all of it.
So a backup reads the previous index, keeps each bundle whose records all still exist, and bundles only the rest. It then copies exactly the new bytes.

Reading everything back each time would make no backup incremental, and trusting all that is there would report success over a damaged object. It reads back what has another size or time than when it was last known to be sound, and `--verify` the rest.

## Deletions during a backup

Pinning would need leases that outlive a dead client. Starting over at each deletion might never end on a busy cluster. The catalogue is read again at the end instead, and the manifest lists what has gone.

## Restoring

The data goes in first, while the catalogue has no traces, so no build, seal or count acts on half of it. One change then adds them all. Records skip the grants of an upload, so that change leaves the custody as an upgrade does:
every server is thin and no authority, until a count. The catalogue comes in pieces of 1 MiB, since it may have 96.

All hashes are checked before the restore begins, which reads the backup twice. Checking only on the way would leave a cluster half filled from a damaged backup, with no way to take an earlier one but emptying its folders.

## Freeing space

Object stores have no locks, and conditional writes are missing from some. `--keep` therefore frees nothing while another backup's mark is under a day old, and a backup whose mark has been removed takes its manifest back.
That was [not enough](bugs/keep-deletes-needed-data.md).

## Times

One run each, of a test build, with all files in memory, on 32 cores that had over twice as much work as they could do. They show the shape, and are no benchmark.

| What | First backup | Next, with nothing new | Restore |
|---|---|---|---|
| A home with one trace of 340 MiB, to a folder, and then to 26 servers | 0.5 s | 0.1 s | 1.0 s, and 32 s for the first `why`, which makes all tiles again |
| Three servers with 2,001 small runs, to SeaweedFS | 17.5 s | 2.7 s | 24.6 s |

Small runs cost 9 to 12 ms each, since all 64 groups of each are listed on three holders. One call for a whole page would end that.
