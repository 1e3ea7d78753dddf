# Bounding a server's peers

## The problem

On 999 machines everything was slower than on 300. Groups were placed by rendezvous hashing, so each
server shared data with every other. Growth moved 70% of all copies, the Raft term rose from 3 to 27, and a
cut of a tenth took all copies of something. Counts, seals and commits each went from one server to all.

`benches/membership.py` shows the same on one machine, with TLS and `--memory 1GiB`. All figures here are
from a busy machine and from single runs unless two are given, so trust counts and CPU time over seconds.

## Placement

The chance that 30 of 300 machines hold a given triple is 0.00091, so the number of distinct triples decides.

| Option | Triples | A random tenth takes one | Moved by growth to 1,000 | |
|---|---|---|---|---|
| Rendezvous by group | 4,096 | 98% | 70% | The release's |
| A primary and its two successors on a ring | 300 | 24% | 70% or more | Not built |
| Triples in the order of joining | 100 | 9% | None | Not built: neighbours in a rack start together, so a rack holds whole triples |
| Triples a third of the names apart, chosen when a trace is created | 98 | 9% | None | Chosen |

With even load and three copies, 9% is the least possible. The costs:

- Servers that join hold none of an older trace, and full disks are relieved only for new traces.
- A lost server's data has two sources, where it had hundreds. Twelve stand-ins share the writes.
- When a triple is lost, a hundredth of the trace goes with it, where it was a few groups. A build needs all of it either way.
- Data of an earlier release, or from when the cluster had under 24 servers, stays scattered, and still moves on growth.

Groups take the sets in turn, not in blocks. Blocks of four groups would be 29% uneven on 1,000 servers.
A client with a three-hundredth of the ranks then meets 14 sets, so the client splits its batches and sends each to a holder.
Otherwise every collector would still write to everyone.

## Relays

Counts, censuses and seals go through about √N servers. The catalogue's news goes from the voters to 24 job leaders and one relay for 32
servers. On 1,000 simulated servers with links of up to 2 ms, a commit returns in 7 ms and all have heard
of it after 11 ms, with at most 40 messages from any server. Before, each voter answered 200. With the leader cut off, the
next commit returns after 1.06 s, and all have heard 3 ms later.

- I first let relays follow any voter but the leader. After an election some chose the old leader, which still
  counted as up. They now avoid it too.
- A share of a seal first stopped at its first unfinished group. Sorted by holders, every share has one, so each
  attempt listed groups and threw the work away. That is the likely cause of 86 MB beside an upload's 336. Shares now finish, and
  a group with an undeclared rank lists one key. That left 14 MB.
- A second path, by which a server with a waiting client follows the leader itself, would gain 2 to 10 ms. Not built.
- An acknowledgement waited up to N ms for its turn at the leader, a second on 1,000 servers. It is now N/4. Not measured by itself.

## The elections were handshakes

I expected growth to be quiet once nothing moved. It was not: the term still rose by 2 to 8. Pacing handshakes and
joins did not stop that, and its own gain is not measured. A profile then showed over half of all CPU time in P-384,
which the libraries choose for both keys and key exchange. Uploading straight to holders made that worse. Each client opened a connection
for every lookup and kept only 64, and an upload to 230 servers failed.

Keys are now P-256, lookups share a connection, and a client keeps 400. Putting X25519 first did nothing, since a
server picks P-384 whenever it is offered. Our clients no longer offer it. P-256 and X25519 lower the strength from 192 bits to the usual 128.

70 servers on six cores, 71 MB from 20 clients, then 160 more servers:

| | Before | Copysets and relays | And P-256 keys, one lookup at a time | And X25519 |
|---|---|---|---|---|
| Upload: CPU seconds | 67 | 15.5 | 5.9 | 3.4 |
| MB between servers | 322 | 148 | 147 | 147 |
| Servers that the median one called | 66 | 14 | 8 | 9 |
| Growth: CPU seconds | Unfinished at 100 s from the start | 66 | 32 | 7.0 |
| Elections | | 2 | 0 | 0 |
| Slowest `cluster status` | | Failed | 3.0 s | 1.0 s |
| Upload to 230: CPU seconds | | Failed | 17 | 11 |
| Four runs with the leader paused | | | 1.4 to 1.6 s | 1.4 s |

From 150 to 300 servers the old code sent 443 MB between servers and went through 6 terms, and then took 447 CPU seconds and 4.7 GB for an upload of 169 MB.
With copysets and relays alone that upload took 122 s of CPU and 0.6 GB.

Larger growth saturates six cores, and then is not quiet. From 300 to 550 servers it took 89 CPU seconds in 15 s, with two more terms and
one failed status, though the first leader used only 0.9 s. From 300 to 1,000 it was not healthy after a minute. I did not
profile those. Every server applies each join and rebuilds its layout, in time linear in the members, so on one machine the total
is cubic. Separate machines should each pay under a second, and that is still to be measured. Committing joins in batches would
cut it. The shares of a count also shift as members join, so one server that was asked for the status had called over 200.

## Receiving a chunk

At 2 bytes an event, I put the roof at about 10 ns an event: three hops of TLS, one hash and three writes to the page cache.
A profile of fresh servers had 45% in clearing new pages and 11% in BLAKE3, which ran four times. Large buffers now come from a pool, and holders check a CRC.
CPU seconds of all servers for 48 million events:

| Servers | Before | Copysets, straight to a holder | And the pool, the CRC and P-256 keys |
|---|---|---|---|
| 30 | 4.9, 4.2 | 2.9 | 2.2, 2.3 |
| 6, so no copysets | 2.2, 2.1 | 2.3, 2.3 | 1.7, 1.8 |

The three in the last column were not measured apart. What is left is flat: encryption, hashes and copies are a fifth, and the kernel's
wake-ups, sockets and file system nearly half. Larger TLS records or kernel TLS would be next.
