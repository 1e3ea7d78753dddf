# Storing chunks: hashed placement and sets that only grow

**Problem.** 65,536 ranks upload about 5 million chunks to as many as 1,000 machines. An acknowledged
chunk must outlive any one machine, and Raft must see no chunk. Disks come back empty or old.

## Choices

Only the chosen options were built. The others were rejected by argument, not by measurement.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where copies go | Rendezvous hashing of (owner, 16 ranks) over the servers that are up | A table in Raft: 4,096 rows a trace, changed at every failure, and a second thing for an old disk to be wrong about. It would allow placing by free space, which hashing does not. |
| What a copy is | A set of (key, hash) records, merged by union | A log or a primary for each group: it needs elections, and a wiped member can lose a decision. A union needs no decision until the seal. |
| Repair | Whoever has a record offers it, and the holder pulls under a lock | Pushing: both survivors would send the same bytes. A coordinator: it would have to know who has what. |
| A holder is away | Two of the three, or fail | Spilling to a fourth server: two such quorums need not overlap, so other bytes could be accepted with no disk lost. |
| Packs | One series for each owner | One for each server: deletion would need compaction, and a run's 10 kB output would share a commit with 50 MB of upload. |
| Resuming | Send everything again | Asking what is there: a holder must read a copy back before it may vouch for it anyway, and a source still has to produce every chunk for the rank's hash. |

**Absence** was the hard part. With hashed placement, a server cannot know what it ought to hold. The
first idea was a "recovering" flag, cleared after one round of repair. It is wrong: if A and B
acknowledged a chunk, A is down and B returns with an old disk, every live server agrees and the chunk
looks absent. So sealed data is never absent, only unavailable, and for an open trace it takes a
census. That may miss one machine only if each other server has, since it started, been through a count
of missing copies that every member joined and that came to zero.

**Votes.** After a race, repair gives every holder both variants, and then "I have these bytes" would
acknowledge the loser too. Each copy therefore records whether its server voted for it. At first
repair copied that mark. A new holder that copied from the loser's holder then gave the loser the
majority ([fault-audit.md](fault-audit.md)). Now a repaired copy has no vote, and a holder that was
outvoted is told who won. Moving votes was later dropped too: see [away-is-not-lost.md](away-is-not-lost.md).

**Torn frames.** Checking the last frame of every pack at start would read gigabytes. An empty frame
after each fsync, itself unsynced, shows that the fsync finished, so only interrupted frames are read.

## Measured

One 32-core machine with one shared disk, servers as processes, and other work running (load average
12 to 170), so these are rough. Commands: `cargo run --release --example upload_speed` and
`--example blob_latency`. Rates count one copy; three are written. Nothing was measured across machines.

| Work | Servers | Result |
|---|---|---|
| 983 MB in 30 kB chunks, 8 clients | 8 | 206, 429 and 492 MB/s at load 150; 392, 410 and 423 at load 45 |
| The same, one server killed in mid-upload; one paused (one run each) | 8 | 486 MB/s; 201 MB/s |
| 65,536 ranks, 1,049 MB, one run each with 256, 512 and 64 clients | 3, 8, 100 | 399, 609 and 352 MB/s; largest peak memory 417, 253 and 55 MB |
| 65,536 ranks with one 500-byte chunk each | 8 | 0.18, 0.19 and 0.28 s; sealed in 0.4 to 0.9 s |
| 5.05 million chunks of 100 bytes (one run) | 8 | 7.3 s; sealed in 1.6 s; peak memory 528 MB |
| Then one server killed: 1.9 million copies made again | 8 | `under_replicated` 0 after 2.4 s |
| A server with 370 MB killed | 8 | 0 after 4.3 s; the count stood at 1 after the first second or so |
| A 10 kB blob: a run's first, its second, a read (medians at load 27) | 8 | 1.6, 1.5 and 0.4 ms |

## Do the tests notice?

10,000 seeds of the simulation pass, with 187,333 retried calls and 1,001,478 checked reads. Each rule
below was then removed in turn. [paths/store-without-fsync.patch](paths/store-without-fsync.patch) is
the first; apply it with `git apply` and run `cargo test -p ripplecast-store`.

| Removed | Seeds that fail, of 200 | Also caught by a single case |
|---|---|---|
| The fsync of a frame | 200 | yes |
| The fsync of a new pack's name | 200 | yes |
| The second copy before acknowledging | 133 | yes |
| Different machines | 139 | no |
| The fsync at start of a killed process's last frame | 0 | yes |
| Doubt after a restart | 0 | yes |
| Checking a torn last frame | 0 | only once its case ran 4,000 seeds rather than 400 |
| Copying a chunk that sealing finds on one machine | 0 | only by a case written for it |
| Equal epochs before a copy is dropped | 0 | only by a case written for it |

So random faults at this size find the common holes and none of the narrow ones.

## Wrong guesses

- Checking free space before each write seemed enough. Three servers on one 600 MB file system still
  filled it to the last byte, since all had passed the check. Counting each server's own writes in flight
  did not cure it. Letting chunks through singly near the end did: 26 to 28 MB stayed free, of a 30 MB
  reserve.
- Any bulk call that timed out used to reset its connection, to free the queued bytes. On a slow link a
  short listing behind a long upload would have reset it for ever. Now only writes do, and only after
  30 s with no reply at all from that server. This was found by reading, and is untested on a slow link.
