# Making questions fast

**Problem.** `waits --steps` took 1.3 s on a billion events. A heat map of ranks simulated every window of its span
in detail, at about 100 ns an event, and had never been timed.

Figures are single runs on a machine with a load of 60 to 400, so CPU seconds mean more than elapsed ones.

## Sums and maps with no detail

The windows at a range's edges were expanded into single events only to leave out other steps. A *probe* now
makes the kernel count only some phases, or report each wait. Windows run side by side, from their cuts and checkpoints.

| Four random questions, elapsed seconds in all | By detail | By probe |
|---|---|---|
| `waits --steps`: `ocean`, FD4, an irregular job, `split` | 4.9, 3.4, 9.8, 6.4 | 2.7, 1.1, 3.6, 3.3 |
| A map of ranks: `ocean`, FD4, `solver`, `split` | 1.9, 1.0, 10.5, 4.6 | 0.5, 0.2, 1.9, 1.6 |

On a billion `ocean` events, steps 31 to 150 went from 6.1 CPU seconds to 1.8. Comparing every answer with the old
way's found one mistake: under model costs the probe also saw the replay of the recording that orders a NIC's sends.

A map of ranks over an hour cannot be simulated in a second. We weighed three ways round that, and built the last.

| Way | Against it |
|---|---|
| Store waiting by rank and step | 32 times the totals, in every run |
| Simulate a sample of the windows | It misses the stall, which is what the map is for |
| Divide each node's stored waiting in a step among its ranks | It cannot tell a node's ranks apart in time |

## Detail only where it is looked at

A path visits a few shards of a window. The simulation now logs only when each wait ended, and a shard is expanded when
it is asked for; the eleventh expands all, side by side. `stalls` on `coupled` went from 7.9 CPU seconds to 6.0. A pipeline
of 10,240 ranks gained much less than we expected: its `why` is about 35 simulations of a window, one after
another, and partitions do not shorten those.

## Wrong turns

- Reading a rank's history in parallel whether or not its tiles were cached made `stalls` on the pipeline take 19 s.
  Over half was threads waking and yielding. The pool is now woken only for tiles that are missing.
- Tiles had an eighth of the cache. With shards of 512 ranks that held 60, and one question read over 1,500. They now
  share it with windows.

## What still grows with the trace

- Stored totals are read for each stretch, about one for 400 million events on one server, 16 at a time.
- A server indexes every chunk when it starts, about 0.12 s for a billion `ocean` events. A command with an
  embedded server pays that before its question.
