# The first `why` about a what-if

**The problem.** It read the whole trace again for a loss table of its own. For the hour of `ocean` on 300 machines that took 1.06 s after slower halos.
Under noise it also compared every shard event by event, on the one server that answered.

## Changes

- **A [sketch](../crates/blame/README.md#what-ifs) of the table.** The recording's table, scaled, says where to look. What an answer cites is then read from the run.
  A sketch depends only on the recording's table and the scenario, so no answer depends on the cluster's size or on earlier questions.
- **Lateness at waits, also under noise** (`blame/src/why/lateness.rs`). A detour between two waits no longer counts as part of a wave, so the time that a wave cost other ranks differs from 0.6.0 there.
- **Shards that a wave has passed do not run again,** and the wave and the trial of a removal share their windows.
- **A tile's structure is parsed once** for all windows that repeat it.

## What they gained

These are CPU seconds of one core on a busy machine, with one try each, for a step with a planted stall. All columns have the sketch, so its own gain is not among them.

| | `ocean`, 65,536 ranks | `split`, 16,384 | `solver`, 16,384 |
|---|---|---|---|
| Slower halos | 0.16 to 0.10 | 1.09 to 0.99 | 0.32 to 0.37 |
| Slower compute | 0.17 to 0.12 | 0.96 to 0.78 | 0.34 to 0.36 |
| Jitter everywhere | 0.18 to 0.12 | 3.03 to 0.43 | 0.49 to 0.21 |
| A slower network | 0.17 to 0.11 | 1.12 to 0.64 | 0.37 to 0.20 |

With all changes, and 65,536 ranks but where stated:

| | Steps | Slower halos | Slower compute | Jitter everywhere |
|---|---|---|---|---|
| `ocean` | 20 | 0.11 | 0.12 | 0.13 |
| `ocean`, 256 ranks | 8,500 | 0.07 | 0.10 | 0.04 |
| `hotspot` | 8 | 0.16 | 0.17 | 0.21 |
| `coupled` | 12 | 0.25 | 0.25 | 0.24 |
| `solver` | 5 | 1.1 to 1.6 | 1.3 to 1.5 | 1.7, once flights are known |
| `split` | 5 | 1.8 | 2.3 | 1.4 |

On four servers with round trips of 2 ms, a `why` about `ocean` moved 3.9 MB, nearly all of it tiles. Nothing here was measured on many machines.

Of 764 answers about what-ifs of fresh programs (seeds 142000100 to 142000299), 134 had other figures than with a table of their own. None had another verdict, and the checker found no new false claim.

## What remains

- **`split` and `solver` miss the second that was the aim.** A step has 79 and 98 million events, and one server replays it with and without the stall. Moving its tiles would cost more than that, so only their holders could share the work.
- **Under random jitter, `solver` asks for the recording's [flights](cost-of-measuring.md),** since detours lengthen its calls. Its first `why` then took 12 to 14 s for 490 million events. Servers share that pass, and it is made once.
- `stalls`, `diagnose` and `waits` make a what-if's own table, and so does `why` after a mend or model costs.
- A healthy step of a run with a slow node cites that node's level in all steps, which took 1.1 s on `ocean` and `hotspot`.
- A server that has not answered about a trace first loads its table, about 12 MB for the hour.
