# A catalogue of a million runs

The catalogue stopped at about 98,000 entries. With 34,000, what-ifs had fallen from 238 to 39 a second. Each change copied both maps if a reader held the last version,
a submit scanned all runs four times, a voter applied each change to two copies, and every 500 changes it encoded everything on the thread that sends heartbeats.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Versions | Persistent maps (`imbl`), with indexes by name, family, key, identity and owner | A database on disk: every reader takes a whole version without waiting, and servers without a vote keep no catalogue on disk. One map under a lock: answers would no longer come from one version |
| Runs | Pages of 32, compressed once all have ended | Plain structs: about 1.1 KB each by their fields, or 1.3 GB on every server. Pages by ranges of ids: watchers' snapshots would leave one run in each |
| The limit | A third of the smallest server's memory, counted by a formula | The compressed size: two releases of the compressor could disagree on a refusal |
| Snapshots | Renewed once the log has grown by a quarter of one. Encoded on another thread, written to the next file while entries go on, and sent in pieces | As they were: a frame holds 256 MiB, and a write of over 5 s counts as a failed disk |
| Deletions | The store is told the difference between two versions, and also asks about 512 owners in each sweep | Asking about all, twice a second |
| Lists | Whole and streamed, unless `limit` is given | A default page: a program written for 0.4.0 would take it for the whole |

`cargo run --release -p ripplecast-control --example catalogue_speed`, with made-up entries, on one core of a loaded machine:

| Traces; runs | An import | A what-if | Making and removing a snapshot | Reading an old run | Counted | Encoded | Decoding |
|---|---|---|---|---|---|---|---|
| 2,000; 12,000 | 71 us | 46 us | 325 us | 16 us | 6 MiB | 2 MiB | 0.01 s |
| 20,000; 120,000 | 124 us | 79 us | 867 us | 64 us | 67 MiB | 23 MiB | 0.64 s |
| 200,000; 1,200,000 | 113 us | 57 us | 369 us | 15 us | 679 MiB | 235 MiB | 3.13 s |

`benches/service.py 0:0:0 0:2000:110000`, on five servers with one thread each, in memory-backed folders, at a load of over 100 on 32 cores:

| | Status | A what-if | Its CPU | A page of 100 runs | A restart, to rest | Peak memory |
|---|---|---|---|---|---|---|
| Empty | 6.8 ms | 21.6 ms | 21.3 ms | 8.2 ms | 0.1 s | 60 MiB |
| 2,000 traces and 110,000 what-ifs | 14.8 ms | 13.0 ms | 17.6 ms | 8.6 ms | 1.5 s | 407 MiB |

Large snapshots were tried with 300 traces whose descriptions had 800 KB of random text, and one more made and deleted several times a second. One server or all six were killed while
a snapshot was written, and no run was lost. A voter first peaked at 1,250 MiB with no fault, since buffers doubled and the snapshot was copied into its record. Without that it is 960 MiB,
and the limit went from a half of the memory to a third. A returning server once took 26 s to catch up, probably because the kept changes did not outlast its fetch. Four times as many bytes
of them are kept now, and that has not been timed.

These still visit every entry: `nodes`, a backup's plan, the leader's search for what has expired, a new era of copysets, and status while data is out of reach.

## Servers that start together

A server without a vote fetches the whole catalogue at each start, so 300 would have taken 70 GB from the leader. A copy on each disk was rejected: it would not help new servers, and could be ahead of voters that were rolled back.
Now a source feeds three at a time, and refers the others to those that it has fed. That is tested on 21 simulated servers, and has not been timed on real ones.

## Backups

Each run took 192 listings between servers, and two synced objects: 25 s for 2,700 runs. Quicker listings alone would have left two million objects, and a read of half of them in each later backup.
So 128 small traces or runs are listed by one question, and stored as one object. Deleting one has its neighbours copied again.

## The store and the catalogue together

`benches/service.py --threads 5 --clients 48 --minutes 5 0:0:0 400:200000:1000000`, once, on 32 idle cores, with five servers in memory-backed folders. Those minutes filled a fifth, all through HTTP.

| | Status | A what-if | A restart, to rest | Peak memory | A first backup | The next |
|---|---|---|---|---|---|---|
| Empty | 2.1 ms | 8.4 ms | 0.1 s | 67 MiB | | |
| 76 traces of 65,536 ranks, 38,300 small ones and 191,500 what-ifs | 3.8 ms | 6.3 ms | 2.9 s | 2,549 MiB | 51 s | 3 s |

The wide traces have the same chunks, which a backup copies once. The full size was not reached: 2,000 such traces take 130 GB.
A cluster with 1,600 open traces of 65,536 ranks as well showed one fault. After a restart, a look for running jobs loaded all their indexes, which took a server to 3.4 GB. That look now skips quiet traces, and indexes are unloaded sooner once they take twice their share.
It had three servers with `--memory 4GiB`, each holding everything, on a busy machine. At 40,000 small traces and 650,000 runs, status took 13 ms, a what-if 14 ms, and a restart 18 s until healthy and about 25 until at rest. The peak was 3.1 GiB.
So three such servers would probably miss 30 s and 4 GiB at the full size.
