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

On 300 one-core machines the hour then took 25 s for a placement, and about 90 s for `--overlap share=20%`, against aims of 3 and 10 s.

## Making it quick

These are CPU seconds of one one-thread server with 2.9 GiB, for the first run and then for a repeat. It has 28 steps of `ocean` on 65,536 ranks, which is a server's share of the hour,
but with three kinds of window where a server of the hour has one or two. The machine's load was 30 for the first column and 70 to 150 for the others, so the gains are understated.

| Change | Before | Shared ends, small entries, relinks | With shares by parts |
|---|---|---|---|
| `--place order=cyclic` | 16.0; 4.3 | 4.0; 1.0 | 2.6; 1.4 |
| `--overlap region=halo` | 27.8; 2.4 | 8.0; 3.1 | 8.3; 3.3 |
| `--overlap region=halo,share=20%` | Not timed here | | 13.7; 7.2 |
| `--drop call=allreduce` | 6.9; 1.2 | 5.1; 1.3 | |
| `--merge region=halo,every=4` | 27.6; 2.0 | 30.9; 3.3, with handshakes | 31.9; 3.9 |

But for merges, digests and ranges are those of before, also in 25 runs on five patterns.

- **Ends share an edit.** A length has a bit for each reading that leaves it out, and a cost has three values. An edit notes where an end would have other edges, and only there is it made again. That halves an overlap's edits.
- **Entries take 48 bytes and not 104,** and share no counted action. An edit of 4.8 million events fell from about 4 s to 1.6 s.
- **A change of links keeps the schedule.** Edges of one old link that gain alike get a link of their own. Then only the links' dearest costs change, and the packs are copied.
- **A share is read by parts.** It used to decode whole tiles and encode them again, since each event is rounded by itself. Rounding whole pieces would be quicker still, but windows divide pieces, so the timeline would depend on them.
- **A merge's survey begins between two groups,** where a cold start is the true one. This has not been timed.

**Like shards sharing an edit was not built.** The coasts of `ocean` make its shards differ, as a real decomposition does.

## On 300 machines

At `c611380e` the hour took 8.4 s for a placement, 32 for an overlap and 26 for its `why`, and over 70 for a drop. The phase tables showed four causes.

| Cause | How it showed | Change |
|---|---|---|
| An edit took a gigabyte, 48 bytes for each entry and over 100 for each edge | Local servers peaked at 2.7 GB, where they drop their edits to make room. A quarter of an edit's time was page faults | Tracks stay packed between the stages. Ways that many entries share are numbered by a table that predicts the next from the last |
| A read unpacked and packed every value | 7.4 CPU s a core for an overlap's two passes, where a plain one takes 0.5 | A remap lists runs of lanes for each pack, and copies a pack that is one whole run. A piece's parts are rounded once for both of its shares |
| A survey's keeper talked to all servers, in three rounds for each end | Traffic took over a third of its core, and the first calls took 1.8 s. While all fetched a placement's survey, a second keeper made it again | Calls go through the 13 teams' heads. An end has no survey, or only the last round. The trace's summary gives way |
| The planner sampled the recorded graph for collectives | A drop of all of them spent 22 s on trials that never settled, and then 27 s on sweeps in turn | The survey says which windows keep any. Guesses also need 80,000 waits a rank. A recorded start is read without its detail |

These are CPU seconds of the busiest of four one-thread servers with 3 GiB, each with 28 steps of `ocean` on 65,536 ranks, as in the hour. The binaries took turns, on a machine with a load of 130 to 150 on 32 cores.
The flags are those of `benches/hour.py`, and the merge is `every=20`. The last column is **a prediction,** from these ratios and the phases above.

| | Before | After | Predicted for the hour |
|---|---|---|---|
| Placement | 3.5, 2.0, 2.1 | 1.8, 2.0, 2.0 | 4 to 5 s with its `why`. All of the gain is in the survey's calls, which four servers do not show |
| Overlap | 11.7, 10.7, 16.2 | 4.2, 6.1, 6.1 | 10 to 13 s |
| Its `why` | 7.4, 7.3, 7.1 | 3.1, 3.3, 3.8 | About 15 s |
| Drop | 9.6, 10.7, 10.6 | 4.3, 4.9, 4.4 | About 35 s |
| Merge | 39.1, 38.4, 35.7 | 13.2, 12.0, 13.2 | About 25 s |

By themselves, in single profiles of an overlap: the packed tracks took one server's edits from 13 CPU s to between 1.9 and 3.4, and the copied packs took its passes from 6.0 s to 2.0.
The first two changes left a drop at 7.4 s on the busiest server, for 7.0. Its gain is the last change's.
Digests were the same in all these runs. So were digests, ranges and the answers of `why` in 70 runs on three real and five generated traces.

**What stands in the way,** worst first:

1. **A job without collectives is swept in turn,** at 90 ms a slab. Guesses cannot help `ocean`: on 1,024 ranks its steps equal the true ones only 450 to 650 steps after a level start, and on 4,096 hardly within 700.
2. **A merge has an edit for each window of its cycle,** of about 1.1 s. `every=20` has five such windows, and `every=21` has 21, which overfill the cache and are made again in each pass.
   Windows in which all exchanges are postponed differ only in the sums that they hand on, so they could share an edit.
3. **`why` after a divided overlap makes a whole loss table,** with 33 GB of cells, since it takes the stall out by `--mend`. A `--shorten event=` that takes from both parts of a block would spare that, but would change the answer's flags.
4. **The first and the last window have edits of their own,** so two servers make twice as many as the others, and all wait for them.
5. **A placement's three passes** take about 2.5 s, one after the other.

Making each edit on one server and sending it was not built. An edit is one serial piece of work, so that gains only where there are many kinds of window, and each remap's bytes cost about what making it does.

## What failed

- An edit kept 24 bytes an entry and 48 an edge. A few windows overfilled the cache of a server with 2.9 GiB, and a repeated run of 57 million events took 23 CPU s. They are now packed, and the cache is twice as large: it takes 2.9 s in a debug build.
- At the high end, each of an exchange's waits began its own transfers, and so did waits for transfers that the recording had hidden. A gain of 9% had a range up to a loss of 70%.
- A handshake crossed a switch up to three times at the high end. That made the median range as wide as the change.
- `why`, `stalls` and `report` failed on a stall in a block that `--overlap share=` had divided: they tried `--shorten event=`, which such a run refuses. They now take it out by `--mend`.

## Accuracy

[The manual](../docs/accuracy.md#predictions) has the judge's counts, for programs 200000155..200000354. The fixes of merges' deadlocks and of placements left those at 96.1%, and took the width from 93% to 92%. Programs 9000..9499 had given 95.8% in their range, at a median width of 89%. Programs 146000000..146000499 gave 96.7% and 104%. Only the first set guided these:

- **A dropped or overlapped collective mostly gained more than its range allowed,** in 12 of 24 misses among programs 9000..9299, by 12 to 94%. In those that were traced, calls kept a microsecond or so that had been waiting, under the build's bound for an edge.
  The low end now moves out by a third of its gain. Drops went from 96% to 99%, and their width from 0 to 33%.
- **A collective with a root need not cross a switch.** Its low end now has no crossing, and a member on its root's branch has none in the likeliest replay.
- **[Handshakes](bugs/merge-misjudges-deadlocks.md)** took merges from 92% to 96%, and widened their range, since few traces show the eager limit.

After that scoring, the low end of an overlap or merge lost the pauses between its polls. Five of the six missed overlaps of exchanges had polling loops, and were said to gain nothing. The effect has not been scored on fresh programs.

**The width cannot reach half the change from the trace alone.** An overlap's high end is a library that moves nothing meanwhile, so its range is all of its gain. With `progress=async` the median of all is 65%.
What is left is a collective's crossings of a switch, from one round to all.

**Open.** Placements [on a scattering network](bugs/place-misses-real-reruns.md) can miss. Of 14 misses among programs 200000155..200000354, seven are dropped or overlapped collectives, six of which gain more
than their range allows and have a reduce or a gather. Five are placements, four of them overpriced. None of these was traced.
