# What proves a deletion safe

Every place in `backup`, `store`, `control` and `server` that removes or replaces stored data, as found by reading them and by searching for the calls.
A listing, a clock, a failed call or a name is no proof.

## Backups

| What goes | Where | Proof |
|---|---|---|
| An old manifest | `survey`, `prune` | As many later backups as `--keep` asks for were read back sound. It is of this cluster or a forerunner, or fails its hash |
| An index or bundle, or a file that was being written | `prune` | Each manifest that stays was read with all its indexes, and none names it. Its key was announced, and a later listing showed that announcement and no other backup going or new |
| An object that is written again | `shelf` | Its name is the hash of what it holds, and the write is one rename or one PUT |
| Another backup's mark, after a day | `prune` | None is needed. That backup looks for its mark before and after it writes its manifest, and fails without it |
| A backup's own manifest | `turn` | It has not been reported as made |
| The list of keys being freed | `prune` | Only its writer removes it, once each removal has been answered |
| A cluster's empty catalogue, by a restore | `control` | The log shows that it has never had a trace |

## The store

| What goes | Where | Proof |
|---|---|---|
| All packs of an owner | `sweep` | The catalogue has given that very id out, and has deleted all that kept it. An id that it does not know is never freed |
| A copy on a server that is no holder | `repair` | Every holder said that it has the record, at an epoch that still lasts |
| A sparse or damaged pack | `pack/upkeep` | Each record in it is synced in another pack or handed over, none is unreadable, and the pack was understood to its last byte |
| The end of a pack, after a failed write | `pack/log` | Nothing from that offset on was confirmed. The size was compared before the write |
| A missing pack's entry on the roll | `pack/recovery` | A complete count that began after it was missed, or the operator's word. No pack is removed |
| The losing value of a key | `vote` | It is only passed over. Its vote is earlier, or [of another history](bugs/adopt-replaces-chunks.md) |
| Tiles, slices and checkpoints | `cache` | They are made again from chunks, to the same bytes |
| The file `tallies` | `pack/tally` | The packs give it again. It is trusted only for packs of the same names and sizes |
| The file `reserve`, and the end of `spare` | `disk/reserve`, `spare` | They hold random bytes. A pack inside `spare` goes as any other does |
| Another host's claim on a folder, after 10 s | `disk/claim` | None is needed. That host confirms and removes nothing once its claim is gone |

## The server

| What goes | Where | Proof |
|---|---|---|
| A trace or run | `http` | A user's call, committed to the log |
| A trace's events | `expiry` | The log finds them due, and the summary has been read and seen on all its holders |
| What-ifs and temporary snapshots | `expiry`, `snapshot` | The log finds them due. A snapshot's chunks belong to its job |
| A graph, at a rebuild | `upgrade` | Nothing durable goes. The former graph and its runs stay |
| A drained server's place | `collect` | It holds no record, no write is under way, and it can read all its packs |
| Packs that are newer than the catalogue | `folder` | They are moved aside on the operator's word, and not removed |
| The files of an access folder | `access` | [Its own entry](bugs/failed-stat-means-absent.md) |

## The control plane

| What goes | Where | Proof |
|---|---|---|
| A server's log, at a founding, join or adoption | `life` | It is set aside, and not removed |
| Entries before a snapshot | `raft/log` | The new file has the snapshot, and is synced before its rename |
| Changes that only lost servers held | `founding` | The operator's word, or a whole log of every majority. Otherwise [expiry ends](bugs/recover-drops-a-pin.md), since a missing pin then proves nothing |
| A server that is down | `storage` | A complete count in which the others had all its data, or the operator's word |

## Errors that read as absence

| Place | Finding |
|---|---|
| Listings of a backup's folder | [Mended](bugs/keep-deletes-needed-data.md) |
| A failed rename in a claimed folder | It removed the file, even a log that was being set aside. It now puts the file back: `claim::a_file_whose_renaming_fails_stays`. After a crash between the rename's two steps, the next start does: `claim::a_file_whose_renaming_is_cut_short_…` |
| `exists()` of a claim's lobby | An error read as a lost claim. It is now passed on |
| `exists()` in `RealDisk::open` | An error only has more folders synced |
| A scrub that cannot scan a pack | It takes the pack for damaged, and rewrites what it can read. The pack stays while any record is unread |
| `.ok()` in `cache` and `pack/tally` | A miss, after which the data is made or read again |
| A failed look at the disk's space | It counts as full in reports, and fails a write |
| `unwrap_or_default()` on the holders' lists | An inventory follows, and only that may conclude that something is absent |
| `.ok()` in `backup/small` | That owner is then listed page by page, which reports the error |
