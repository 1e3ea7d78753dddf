# Questions from programs

## The problem

On the full hour a cold `why` took 0.9 to 3.4 s on `ocean` and 12 to 14 s on `split` and `solver`, and `waits` 3.2 to 4.3 s.
One step of `ocean` is 4.7 million events, which the kernel simulates in 12 ms. One core with 65,536 ranks and a few
dozen steps showed the same costs, and its profile had four parts:

- **Half of `why` was the system clearing fresh pages.** A window in detail takes 225 MB. The reach expanded two, and
  any path through eleven shards expanded all.
- The books around a step read 32 steps of 23 shards. On `solver` that is 290 million events, pulled to one server.
- `waits` did five things one after another, and 41 to 49% of its time went to following waits to their roots.
- Its 16 MB of JSON was written twice, forwarded, parsed by the command line and written again.

## What was done

All figures are CPU seconds of one pinned core, once each, on a machine whose load was 10 before and 70 to 160 after.
That alone adds up to half, so the gains are understated. Changes were mostly measured together.

| 65,536 ranks, first question of a server | Before | After | Peak MiB before | After |
|---|---|---|---|---|
| `ocean`, 64 steps: `why` for the stall | 2.27 | 0.43, 0.46 | 698 | 225 |
| The same, an ordinary step | 0.87 | 0.59, 0.74 | 335 | 204 |
| The same, five ranks' timelines | 0.78 | 0.10 | 336 | 215 |
| The same, `stalls` | 1.80 | 0.28 | 337 | 193 |
| `solver`, 5 steps: the stall; an ordinary step | 4.20; 2.51 | 0.64; 0.61 | 690 | 253 |
| `split`, 5 steps: the same | 6.88; 1.75 | 1.36 to 1.80; 0.48 | 1,481 | 368 |

**A window logs only what each tile took in:** its first state and its inlets. A tile then runs again alone
when it is looked at, and only then is its detail read. Under model costs the log has the posts too, since a NIC moves them.
The run as recorded starts at any window from its tiles' inputs, with no checkpoint.

**The reach compares waits.** Without noise a rank's lateness changes only where it waits, or where the removal shortens its work.
So two lone runs of a tile give the same hits as two expansions. Shards with noise or a removal still go event by event, a few
at a time, as does one that would show the wave in a later step. A definition by waits alone would have been simpler, and would have changed
answers under jitter.

**Long steps' books are read where the tiles are,** in the parts that one server would have read, so the floats add up alike.
That is done only with 16 events or more to a cell: the tracks of `ocean` are as large as its programs.

**`waits`** sets its edges and its roots off before it adds the stored totals and follows the path. Totals travel as columns of 4 or 5
bytes a rank. A list of all ranks is put together by the server that was asked, and `--json` passes it on as it came.

**Priority.** A `why` reserved 450 MB, more than its queue had on the hour's servers, so each took one at a time. It now
reserves about 75 MB, and may overdraw the room a little. On one core, runs' threads go further back, since several run at once.
Neither was measured under a crowd.

## Following waits to their roots

Each wait walks two ranks' recent waits back to their last meeting, so it is a pointer chase with unpredictable exits.
Nanoseconds a wait, the best of several in a model of the loop alone, on 65,536 ranks, at a load of 110:

| Design | Four exchanges and a cut | No cuts |
|---|---|---|
| A list for each rank | 114 | 761 |
| One log with links, and a walk without branches | 55 | 424 |
| One log with links, and branches: chosen | 40 | 363 |

The walk without branches was built first, with each wait's cut in the entry. In the product it gained nothing that could be
measured: it has about twice the instructions, and no load runs ahead. The chosen one empties the log at a cut instead.
A true vector form needs five gathers a step of the walk, and as many steps as its longest lane. It was estimated to gain nothing, and not built.

In the product the gain is smaller, since the kernel and its log of waits remain. With one core, `waits` for all of `ocean` went
from 3.3 to 2.3 CPU seconds, and for two steps of `split` from 9.4 to 6.6, at loads of 10 and 150 and with other work landed in between.

## Wrong turns

- **Fetching 64 tiles at once made `why` slower.** Each read took a blocking thread, and each new thread cleared huge
  pages of its own: 61% of the profile. Local tiles are now read on the thread that wants them.
- A call at a cut inside a window is two waits of the program, which were at first taken for two calls.
- Comparing with the earlier binary showed that, under model costs, the roots of waits depended on the engine's order of work. A send
  can leave its NIC after its rank's later waits. Those waits are now sorted first.

## What binds now

- An ordinary `why` is mostly the books: reading and examining 23 shards.
- A stall on `split` is one core simulating a step of 80 million events.
- `waits` follows 250 million events to their roots. For 200 steps of `ocean` those lie on seven servers. On `split` one piece is
  31 million events, which take over a second. Lending pieces to idle servers was estimated to save 0.1 s on `ocean`, and was not built.
- On real programs `why` and `waits` are mostly the books of the whole run, and a whole path in detail.
