# On full disks nothing could commit, and so nothing be deleted

**Found by** testers of the store and of recovery (models) that had not written the code.

**How it showed.** Under a quota, uploads took the catalogue's reserve within a minute. On a disk that another file had filled, the next Raft snapshot
did not fit in it. Questions and `delete` then got 503, also after a restart.

**Cause.** The whole reserve was unlinked for any write, and chunks, which trust `statvfs`, took the room before it was back. A snapshot was written together with
all the entries that it stands for. And nothing kept new runs from growing the catalogue into the reserve.

**Fix.** The reserve is cut only by what a write needs, and packs and the cache write nothing until it is whole again. A new log file leaves out the entries before its snapshot.
The leader refuses new traces and runs with 429, before they enter the log, unless a majority of voters has room for the file once more and 512 KiB.

The other voters report their room only every 10 s, and only once it has changed by a quarter. So in the simulation a burst still filled two followers beside a leader that had room.
The leader now counts on three quarters of a report, less what it has let in during the last 25 s. A refusal that is due to those alone says when to try again.

**Tests.** `disk::reserve::tests` in `crates/store`, and `full_disks::growth_is_refused_…` and `full_disks::a_burst_is_refused_…` in `crates/control`.

**Cost.** After a restart a voter may have to send a lagging peer a snapshot where entries would have done.
Near the limit a burst is slowed, and a quarter of the followers' room goes unused. Another program that keeps writing can still take the reserve, now in small pieces.
That is in [full-disk-fails-work.md](full-disk-fails-work.md).
