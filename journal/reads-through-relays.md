# Taking uploads off the leader

**Problem.** With 200 watched jobs, the leader of 300 real machines was 100% busy, and sent 350 kB for each commit. Every batch read the catalogue twice, and the reply to a read had all changes
since the asker's version. So the leader sent each commit to nearly every server itself, past the relays. Real agents also opened their upload again every 35 s, at the first address of their list.

## Reads

| Option | Verdict |
|---|---|
| The leader replies with only a version | It ends the bytes, but leaves up to 4,000 calls a second. Kept as a part |
| A lease: for some time after a read, a server takes a trace for open | Not built, see below |
| A server reads through its relay, which shares one read among its 32 | Chosen. The leader gets at most 25 calls a second from each relay and voter, whatever the load |

An upload's two reads guard four things: that the trace is not sealed, closed or deleted, and that the servers which stored the batch still count as up. Under a lease, each of those changes
would have to wait it out before any client saw it, which delays every import's first answer. It would also rest on clocks that go on while a machine is suspended. Fences at the holders need no clock,
but do not cover servers that were forgotten while cut off. A relayed read needs neither, and changes no promise. Reads were 182 a second on 100 servers, beside 626 claims and writes, so a lease could save little more.
Holders still check tokens by a word of the leader that lasts 250 ms, as before.

A server begins eight reads at once, and then one every 40 ms, which replaced a second kind of read that was always paced. The leader confirms its majority at most every 20 ms in the same way.
The reply to a proposal still brings the changes if those before it are under 4 KiB, so a command on a quiet cluster waits for no relay.

## Crews

A trace's groups of 16 ranks went round all copysets. So a job of 1,300 ranks lay on 82 of 98, a host of 32 ranks sent two batches a save, and an inventory asked every server.

| Option | Verdict |
|---|---|
| A crew listed in the catalogue | Repair runs on servers whose catalogue lags. They would take other servers for the holders |
| Larger blocks for all traces | A long import of few ranks would be built from few servers |
| The trace's number, modulo 4, gives the size of its blocks | Chosen. Placement still follows from the id and the epoch |

Blocks have at most 128 ranks. With 256, a job of 10,000 events a rank and second would by estimate take over a core of one triple, for its bytes alone. On 70 servers a paced job of 512 ranks lay on at most 21, and on 63 when 0.6.0 sent it.
An inventory now asks the groups' witnesses and the servers that have changed since the trace began. Those few may all be behind together, so a read confirms the epoch beside it.

## Measured

Each is one try, with TLS, on one machine whose 32 cores had a load of 100 to 350 from other work. So CPU times and bytes count, and waits hardly do.

| Load | The leader |
|---|---|
| 100 idle servers | 3% of a core, 26 kB/s |
| 40 jobs of 16,000 ranks upload by host | 5.1%, 52 kB/s. It answers 123 calls a second, 85 of them reads. The median server takes 1.0% |
| 40 jobs of 8,000 ranks, also watched by excerpts | 7.3%, 54 kB/s, 127 calls a second |
| 30 jobs of 3,000 ranks, watched by snapshots, before | 8.9%, 189 kB/s at 16 commits a second |
| The same with relayed reads and crews | 8.6%, 106 kB/s at 14 |
| `ripplecast-seeded centre 0`, for each job, with and without relayed reads alone | 81 kB and 161 calls, against 109 kB and 192 |

These loads are too light for the old fault to show in full: few servers read between two commits. In `scenarios::relays`, 70 servers read without pause, and the leader sends a change at most six times.

65,536 ranks on 2,048 imitated hosts ended at once, on 70 servers.

| Clients | Data | Sealed after |
|---|---|---|
| One process, three tries | On the shared disk | 11 to 15 s. The servers took about 25 CPU s in all, and none had over a sixth of a core in any second. The client, with thousands of threads, sent only 400 batches a second |
| Eight processes, at a load of 350 | On the shared disk | 18 s after the last had ended. There were two elections, which were not traced |
| Eight at a lower priority, with a shorter job | In memory | 6.5 to 7.9 s |

Only separate machines can say whether 10 s holds.

## Not built

Workers still follow the whole catalogue. Watching by excerpts left 1.3 commits a second in the load above, and idle servers take 0.45% of a core each, so following less could gain little.
