# Questions on a cluster

## The problem

In 9e84fc9 the first server in the client's list answered everything, and pulled the tiles to itself.
`diagnose` on the full hour would have taken about 40 minutes, and with 20 users `why` had a p90 of 22 s.

The table of excess costs 28 ns an event on one core, and a replay about 3. A three-hundredth of the hour
is 135 million events. So with perfect spreading the table alone takes 3.8 s, and each replay 0.4 s.

## The design

**Tasks** (`blame/src/tasks.rs`). Whatever reads or simulates much of a run is a job with parts: the table,
a replay, the gain of a mend, totals, a heat map, or the stalls of a page. Parts follow from the plan, and
outcomes merge in order. Before, replays were divided by the number of threads, and an account's path
depends on where its batches end; that would have made answers depend on the machine.

**Shares** (`server/src/query/shares.rs`) are a holder's parts, in two or four. The runs' scheduler hands
them out one at a time. Its own sizing of tasks was not used: a share is kept under its hash, and only a
fixed one is found again by a second leader or another question. Over eight holders form teams of about
their square root.

**Forwarding** (`route.rs`) takes a question to the holder of its step, and its JSON back unparsed.

**Memory.** A question holds its memory while it waits for shares, so two servers could wait for each other.
A share has a queue of its own, waits 1 s for memory and then goes elsewhere. The last resort is the server
that was asked, within what it holds. Stalls are sent out only where their books are local, so that no
share waits for another.

**Silence is not failure.** A busy one-core server can miss pings. Its share is started elsewhere, but its
call stays open, and the first answer counts.

## Options

| For the table | |
|---|---|
| By shard, so that each rank's series is whole | Not built: it moves every program, 31 GB |
| By the epochs as they were | 46 epochs of 880 million events, each on seven servers, by calculation |
| By epochs of 32 steps | Chosen: 265 of them. An epoch is longer than a server's 28 steps, so it fetches some tiles |

Reading shard by shard is a round trip a tile. A first design kept blocks in a cache, which would have
fetched a block again for each tile once it was too small. Tiles are now held until they are read.

`--balance` read all of its steps before any simulation, which every server would have repeated. A share now
measures its own steps. A run whose own scenario balances still reads them all for each share.

A heat map's share of a step was rounded for each part. It is now a fixed-point factor, so that sums are exact.

## Measured

All on one machine with a load average of 150 to 400 on 32 CPUs, once each. Only CPU time means much.

16 servers with one thread, 1 ms added to each message, `ocean` with 4,096 ranks and 512 steps (151 million
events). "Before" is the commit that had the table and none of this, and other work landed between the two.

| | Busiest server's CPU seconds, before | After | MB sent, before | After |
|---|---|---|---|---|
| `diagnose` | 10.5 | 2.3 | 73 | 38 |
| `waits`, 200 steps | 1.55 | 0.60 | 10 | 3 |
| `waits`, all | 2.99 | 1.16 | 37 | 24 |

The table of so small a run has few epochs, so most servers had none. With 20 users, `why` had a p90 of 0.21 s
before and 0.25 s after: these windows are a sixteenth of the hour's, and the busy machine hid any gain.
With one server paused, 32 cold `why`s took at most 0.52 s against 0.20 s, and `waits` 4.1 s against 3.4 and 4.1.

Joining and summing pieces rank by rank was 40% of the table. It now goes 16 ranks at a time, and is 12% of
a healthy `why`. `diagnose` and `stalls` of 150 random programs stayed the same to the byte. On one core,
with 65,536 ranks and 64 steps, and again with other work in between:

| User seconds | Before | After |
|---|---|---|
| `why`, a healthy step | 0.66 | 0.48 |
| `why`, the stall | 1.75 | 1.15 |
| `diagnose` | 9.4 | 6.6 |

## What binds now

- The table, at about 20 ns an event: 3 s on each of the hour's servers by extrapolation, before any replay.
- `why` for a stall that reaches every rank expands all shards of its window twice, on one core. Sharing the
  decoded tiles between the two, or giving half the shards to the second holder, was not tried.
- `waits` for 65,536 ranks is 16 MB of JSON.
- A replay is divided only at cuts. A run without any is replayed by one server.
