# Less waiting in the hour's build

**Problem.** On 300 one-core machines the hour of `ocean` took 46.4 s from its seal to its first run, and 7.3 s more to `why`. `split` took 59 and 19, `solver` 64 and 16, `coupled` 97 and 26,
and `hotspot` 133 and 13. The aims are 15 s to the first `why`, and 30 s to the first what-if. **Both are still missed.** This page has the choice of a design, the changes, and [the limit](#what-stands-in-the-way).

## The designs

All seconds here are calculated for `ocean`, from the phases of that build: 5.6 to read the ranks, 12.8 to plan, connect and slice, 25.6 to match and 2.4 to run.

| Design | To `why` | To a what-if | Verdict |
|---|---|---|---|
| The table from a pass over the chunks where they lie, and tiles afterwards ([the plan](first-answer.md#next)) | About 20 | About 60 | Not built. The survey (5.6), the connections (3), the pass (5), its swap (2) and the table's cells (4) already pass 15 s. Tiles then begin later than now. It would gain most on patterns that never repeat, where matching has 60 to 100 s |
| Slices are pushed to their builders while they are made | As the next | As the next | Not built. The cores are busy, so overlapping gains nothing. A late slicer must still receive and match its own windows, so the barrier is not what it waits for. Slices would be written twice |
| **Fewer, longer transfers; fewer take-overs; no slicer with extra work** | About 40 | About 37 | Built |
| The same, and single lengths of a run of compute blocks stay with the slicer until a question needs them | About 32 | About 28 | Not built. It halves `ocean`'s slices, and takes nothing from a recorded program's. The first `diagnose` would wait for the other half |
| Each of a copyset's three servers slices a third of the time | 2 less | 2 less | Not built. A builder would have 98 peers for 295, but the loss table then opens the other connections |
| Slice while the ranks are uploaded | | | Not possible for an import. A window ends where the calls of *all* ranks pass a count, and the fixed cuts among those ends are part of the model. A job that is uploaded as it runs is [built ahead](forward-build.md) already |

## What was wrong

But for the last row, no change has been timed by itself.

| Found by | Cause | Change |
|---|---|---|
| Builders waited for slices for a fifth of the stage, on one cluster | Each called all 295 slicers eight or nine times, 16 at once, and began the next round only after the slowest. A call of over 150 ms also opened a second connection for pings | Three rounds, whose calls follow each other without a pause. Pings begin after 1 s |
| 2.6 bytes an event were sent, for 2.3 stored | Each four windows carried a pattern, and a warm-up's window took a round of its own | One pattern for each span |
| 12.5 GB of tiles were sent, and 13 GB fetched by the first run | Any server that had finished took over a task at once, and a second holder kept its tiles. That relieves the owner little: by calculation, receiving four windows' tiles takes about as long as making them from a template | Only from a builder that is 4 s behind, or after 2 s of idleness. The first holder gets the tiles |
| Reading and slicing had tails of 1 to 3 s, with a quarter more CPU time on the last servers | The leader took no tasks, so by calculation the two others of its copyset read 21 groups each, for 14 | In a large build the leader reads too |
| On 60 machines, workers waited 0.8 s and 1.9 s for the leader, after the lead-in and after the survey | It collected 57 MB of surveys, and copied every rank's step times | It collects three quarters while the last are made. A lead-in sends no step times, and samples copy none |
| `hotspot`'s steps were two windows each | The limit on memory ended a window at 55 of a step's 80 calls a rank | A window of that size reaches a fixed cut within 1.5 times |

## Measured

**The question for 60 machines,** each with its share of the hour: what do fewer take-overs and a leader that reads gain, on the same machines? Which functions
have the CPU time that loopback hides? And where does the time go between the end of a job of 65,536 ranks that was uploaded as it ran, and its first `why`?

One try each. With under 65 servers, slices come in short spans.

| `ocean`, 1,700 steps | Before | With take-overs only after 4 s of idleness, and a leader that reads |
|---|---|---|
| From the seal to the first run, and `why` | **38.4 + 5.7** | **42.8 + 7.0** |
| Slices and tiles sent while matching | 20.7 and 2.4 GB | 19.4 and 1.0 GB |
| Matching: until half of the servers had finished, and all | 15.7 and 18.8 s | 16.2 and 21.2 s |

**That was a loss.** The new binary ran first, on memory that had never been touched, and two of its servers were profiled. But one machine also finished only one task in the stage, and
the others had to be idle for 4 s before they took its last ones. So the wait is now 2 s, which was not measured there.

**A byte costs less than was thought.** Plain TCP among all 60 took 11 to 13 ns for each byte sent and received, with the tunnel and the host. Writes of 16 kB took 13 to 15.
So larger writes have little to gain. Much of what [the phases](where-the-time-goes.md) call sending is fresh memory: clearing pages had 19% of one matching machine's time, 11 for the heap and 8 for the tiles' page cache.
A server's first full match took 2.6 s, and its second 1.3.

| `hotspot`, 65,536 ranks and 9 steps, in memory, side by side on a loaded machine | Windows | CPU ns an event | Bytes of slices | Of tiles | Memory, calculated |
|---|---|---|---|---|---|
| Steps in two windows | 18 | 984 | 2.69 | 4.71 | 0.8 GB |
| Whole steps | 10 | 886 | 2.06 | 4.29 | 1.2 GB |

I had expected templates to serve three steps in four then. They served none, and the cause was not found. A trace that an earlier release has built keeps the smaller windows, so that it still fits its servers.

In the simulation of 70 servers (`ripplecast-seeded large-build`), a paused, a slow and a cut-off machine cost a large build 0.7, 1.9 and 1.1 s, and changed no digest.
Where one task takes 5 s, as in `large-delays`, a killed builder still costs 4.4 s.

## A job that was uploaded as it ran

`generate ocean --ranks 65536 --steps 250 --pace` on the 60 machines took **14.5 s from its seal to its first run, and 1.6 s to `why`.** The aim is 5 s.

| Stage | Seconds | Since then, not measured again |
|---|---|---|
| The survey of the last 88 steps; collecting it; the plan | 2.0; 1.9; 0.8 | Most is collected meanwhile, and the leader reads nothing |
| Slicing | 1.4 | |
| Matching 88 windows, three to a server | 8.1 | The last snapshot was still building on the same servers, and none had the memory for both. A sealed trace now takes servers from the other end, with one window each |
| The run | 0.6 | |

One window of 65,536 ranks takes a core 2.6 s, and about 1.5 more to fetch and deliver. With the three stages' round trips, such a job cannot have its `why` in under about 10 s on one-core servers.
A job with no step marks gains nothing from its snapshots: its steps end with the call that it made last, so every tile has other phases.

## What stands in the way

A server needs 24 to 25 CPU seconds for its share of `ocean`, and by the shares of its phases about 6 more go to the tunnel and the host. So 15 s is out of this design's reach, and 30 s needs fewer bytes and fewer fresh pages.
At 65,536 ranks no function has over 5% of a window that is matched in full, and `coupled`, `hotspot` and real programs match all their windows so.
Only the first design above avoids that. It needs every rule of `graph/src/window` to work across servers, a graph that is published before its windows, and a run and a loss table that read no tiles.
