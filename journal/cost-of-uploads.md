# What a running job's uploads cost a server

**Problem.** On 300 machines a server [sent 16 bytes for each event that the cluster took](centre-on-300-machines.md), and the index of running jobs' chunks was calculated at 0.5 GB a server for each hour of their age.

## Bytes and calls

With no watcher, five local servers sent 5.8 bytes for each event, which is two copies of 2.9. The rest of the 16 was looks, snapshots and the what-ifs of that run.
A server with a centre's share answers about 60 claims and 60 writes a second. On a real one-core machine all of uploading took 13% of the core: 5 to move bytes, 4 in the machine's tunnel, 2 on the disk's threads and 1 in the kernel's.

| Option | Verdict |
|---|---|
| Send the claim with the write | Not built. Bytes may reach a disk only once most holders have granted their key, or two variants could each be stored with no vote to choose by. Claims have a hundredth of the bytes |
| Compress the copies | Not built. Chunks are entropy-coded already |
| One write to the socket for each message | Built. A batch went out in pieces of 16 KiB, each a packet. Not timed by itself |
| Uploads share slower reads of the catalogue | Built: ten a second on a server and on a relay, for 25 and more. Users' reads no longer wait behind them. `centre 0` gave 144 calls to the leader for each job, against 161 before. At first it held only over 64 servers, and the leader of 44 real ones answered 860 reads a second. It was not timed on real machines |
| The scrub rests after each MiB | Built. It read and hashed 64 MiB at a stretch, ahead of runs, and among hundreds of servers some always do. Not timed by itself |

## The index

| Option | Verdict |
|---|---|
| Smaller entries | Not enough. A hash and a place take 28 bytes, for 96 now, so a day's jobs would still need 3.5 GB |
| Load only an owner's latest part from its packs | Not built. Repair, seals, the scrub and looks at first steps would each have to know, and would load all of it again and again |
| Spill pages of the map to a file | Chosen. Nothing above the map changes |

A page is 128 chunks of one rank, and leaves one entry in memory. It is spilled only when the indexes in use exceed their share, and a new chunk never reads one.
An error in reading it back must not pass for "no such chunk", so the server ends, and its next start reads the packs. A disk that hangs there stops the threads that move bytes, and the server counts as down.

Two more things grew with a job's age. Repair listed all of a group whenever one save was on its way, and now asks again after 0.3 s. And after any holder's restart, each claim stayed in memory until the next, at about 100 bytes. Those are now folded into ranges.

In `unloading::the_index_of_a_running_job_...`, 16,000 chunks take under 150 kB, for 1.5 MB. By calculation a centre's server keeps 4 MB for each hour of its jobs' age.
**Left.** After a holder's restart each batch also stores a vote for each group, which is not spilled: 30 MB an hour if all have restarted. A seal still lists a whole group at once.
