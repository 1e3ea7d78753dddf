# Another program as another graph

**Problem.** `--overlap`, `--drop`, `--merge`, `--place` and `--network switch=` change edges, cuts and links, which the engine takes as given.
Their runs must still do all that any run does, and on 40 billion events no event may move between servers.

| Option | |
|---|---|
| Rewrite the events, and build again | Costs a build, and the builder would have to guess the edges from times that are no longer real. Not built |
| Teach the engine each change | Every protocol, question and export would need each case, and a dropped cut changes the plan. Not built |
| **Derive tiles from the recorded ones as they are read** | The engine and the questions see an ordinary graph. Kept, and [described](../crates/sim/RESHAPE.md) |

## Cost

`benches/main_job.py --threads 1 --servers 2` on `ocean`, on a machine with a load of 80 on 32 cores. Each includes the ends of its range.

| Change | First run on 65,536 ranks and 115 million events, CPU s a server | A later run on 2,048 ranks, ns an event |
|---|---|---|
| `--slow-comm`, to compare | 0.2 | 3.5 |
| `--drop call=allreduce` | 11 | 3.4 |
| `--overlap region=halo` | 18 | 5.0 |
| `--merge region=halo,every=4` | 18 | 12.9 |
| `--place order=cyclic` | 16 | 20.7 |

The first `why` then took 0.3 to 0.7 s, from the recording's loss table. An overlap has since gained a low end, which is one more graph.

So the aims for an hour on 300 machines, 3 s for links and 10 s for edges, are missed. Nearly all of a first run is editing. Each server
edits each kind of window for itself, and one of 65,536 ranks has 4.8 million events. Like shards could share an edit, and a change of links needs no new schedule.

## What failed

- An edit kept 24 bytes an entry and 48 an edge. A few windows overfilled the cache of a server with 2.9 GiB, and a repeated run of 57 million events took 23 CPU s. They are now packed, and the cache is twice as large: it takes 2.9 s in a debug build.
- At the high end, each of an exchange's waits began its own transfers, and so did waits for transfers that the recording had hidden. A gain of 9% had a range up to a loss of 70%.
- A handshake crossed a switch up to three times at the high end. That made the median range as wide as the change.
- `why`, `stalls` and `report` failed on a stall in a block that `--overlap share=` had divided: they tried `--shorten event=`, which such a run refuses. They now take it out by `--mend`.

## Open

[Accuracy](../docs/accuracy.md#predictions) has the judge's counts. A merged message that outgrows the eager limit pays for a handshake, but its sender
gets no edge from the receive. So a merge may be slower than its range, and a deadlock of two such blocking sends [is not refused](bug-merge-misjudges-deadlocks.md).
