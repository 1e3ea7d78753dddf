# Counts and indexes that do not grow with the store

With 500 traces of 65,536 ranks, status failed and servers spun past `--memory`. Each count and each round of repair placed every group
and sent its digest to both other holders, within a fixed time. Each record's place was in memory, 19 MiB for such a trace.
The aim was 2,000 of them, 200,000 small ones and a million runs: 10 million groups, 280 million records and 1.4 million files.

## Counting

| Option | Outcome |
|---|---|
| Longer time limits | Not built: 10 million digests are 300 MB to each peer, for each status |
| Remember which groups were even, and compare only those written since | Not built: a peer that restarts or finds damage must then make all others forget, and a lost message hides a missing copy |
| Sums by a hash of the owner | Not built: 200 running jobs would spoil 200 buckets of a thousand owners each |
| A tree of sums by ranges of ids, for each peer | Chosen. It keeps no state about the peer. What changes has neighbouring ids |

Lost chunks are found by weighted sums over 256 hashed buckets, which the catalogue keeps too. Ranges do not suit those, since all buckets are sent in each count,
and watchers' snapshots use up a million ids a day.

Two things went wrong. The first version skipped levels whenever there were few spans, and so sent one sum for each owner of an earlier release, whose ids
all fall into one span: 28,924 bytes for 1,000 traces, against 462 for 10. And with one more round trip, a test found a count under load with nothing missing.
Each of two holders had found the other ahead, and left the report to it. That could happen before too. Such a pair now counts as behind.

## Indexes

| Option | Outcome |
|---|---|
| Sorted arrays in place of trees | Not built: 30 bytes a record is still 8 GB |
| An index file for each owner, or an embedded database | Not built: a second copy of the truth, to be kept right through every accident of a disk |
| Unload idle owners, and read their packs' directories again on use | Chosen. It is the code of a start, and its rules for packs that are missing or short |
| With the tallies saved in one file | Kept: a start took 468 s without it, and 18 to 29 s with it |

A server that has never restarted could vouch alone that a key was free, since its index named all that it had stored. An unloaded index names nothing
if its pack goes. Such a server therefore grants no key of that trace and is no authority for it, until the pack is back.

A scrub of a million packs takes hours or days, so the folder is also listed every one to five minutes, and a pack that is gone is missed then.

Two timers kept loading open traces that nobody used: the steward's check for a whole trace, and building ahead. With 500 open traces the first took 21% of a core
after a restart. Both now go by the tallies. Copying lost tiles ahead of need loaded every trace's graph after each start, and now takes only the newest and those in use.

## At full size

Three servers with one thread and `--memory 4GiB`, each of which holds everything. The packs of one trace of 65,536 ranks and two steps, one small trace, its summary and one what-if
were hard-linked under the names of 1,402,000 owners, in memory-backed folders. So the files were real to the store, but the catalogue did not list them, and no disk was waited for.
The machine had 32 cores and a load of 77 to 188.

| | Two traces | Full |
|---|---|---|
| Status, median of 100 (ms) | 6.0 | 8.6, 14.1, 14.3 |
| The slowest of those (ms) | 15 | 23, 33, 31 |
| A what-if, CPU of all servers (ms) | 13.9 | 13.8, 20.7, 18.1 |
| A what-if, median (ms) | 24.4 | 14.9, 20.6, 28.0 |
| From `kill -9` to healthy and at rest (s) | | 19.3, 29.1, 21.6, 18.3 |
| Idle, with the scrub (% of a core) | 1 | 4 to 7 |
| Memory (MiB) | 47 to 97 | 1,315 to 1,371 |

A third of a restart is the kernel's, which opens each pack for its size. On a cold disk that will take longer. Small owners could share packs, at the price of freeing whole files.
