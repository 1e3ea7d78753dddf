# The audit of 0.5.0

A model that wrote none of the product listed [its promises](../tests/audit/PROMISES.md) from the manual, and checked a record of clients' calls against them.
[The audit's page](../tests/audit/README.md) has the method and its gaps. [Earlier audits](fault-audit.md) used the harness in `crates/faults`.

## Why a second checker

That harness calls through the product's own client, cuts links in a proxy, and cannot lose an unsynced write. This one speaks plain HTTP, drops real packets and shuts real file systems down.
It also takes snapshots, backups and private traces under the same load, and lets traces expire. It needs root and half an hour, so CI keeps the harness.

## Findings before the last run

| Finding | Found by |
|---|---|
| `why --rank` about a `--balance` run panicked on a server that had not measured that model. The client still got its answer | The cluster without faults, by its log |
| 50 bytes of catalogue asked for 365 GB, since a map reserved its stated length. A checksum lies before that decoder | `fuzz/run 5 raft` |
| A server whose cache had been deleted did not start on a disk with no free byte | `faults`, seed 2400 |

## Changes to the checker

- **Turns.** An earlier script wanted the queue's first six places to belong to six users. The manual promises equal shares, so a user who holds slots rightly waits longer.
  Now every place must go to a waiting user with the fewest runs going or ahead, and freed slots must be shared to within one. Another model read that change, and found it stricter.
- **Two values of a chunk.** A read of a contested key could once answer "give its hash". It must now give the acknowledged bytes.
- **Its first running job proved little.** With 1,024 ranks and 110 steps, no snapshot's run went on from the one before, nor with 1,536 ranks. It has 420 steps now, and the audit counts those that do.
- **Its own errors.** It put `flags` inside `scenario`, and asked about a snapshot before its run was published.

## Fuzzing

Five targets are new: a backup's manifest and indexes, ranks' reports with the search for a hang, summaries, the store's tallies, and the text of flags. Chunks now include reports.
Each of the 17 ran for about a minute, from 3,400 inputs for OTF2 to a million for batches. Only the catalogue failed.

Four new decoders are private to their crates and have no target: a snapshot's list of chunks, a build's checkpoints, its packed patterns, and the agent's lines of a call stack. Each reads only what Ripplecast wrote.

## The last run

All nine scenes ran at once on commit 00872b96, from seed 9001, on a busy machine. They made 157,576 calls through 230 faults, and checked every listed promise. All held but B1 and S3:
in `three`, an open trace twice [refused its own chunk](bugs/open-trace-refuses-a-chunk.md).
