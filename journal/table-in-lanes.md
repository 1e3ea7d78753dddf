# Making the loss table in lanes, and deriving a what-if's

## The problem

The first `why` about a slow-down makes that run's [loss table](loss-table.md). On `ocean` that took 380 to 400 ns of processor time an event,
and the recording's 74. The main job has room for about 10. `crates/sim/examples/table_speed.rs` gives these figures, and a hash of the entries.
All are single runs on a machine whose load was two to four times its cores, so they are good to about a tenth.

## The roofline

Reading only the calls of every program once took 1.4 to 2 ns an event in an earlier probe. A full table needs three readings, since a level
needs all medians and a delay all levels. With the statistics of 9 cells for 73 events, I estimate 5 to 7 ns.

## What was done

| Change | Its own gain, in ns an event of `ocean` on 8,192 ranks |
|---|---|
| Slow-downs scale a program's pieces in lanes, as the kernel does, and no longer price single events | What slower compute costs beyond the recording's table: 328 to 1.8 |
| Cells stay in rows of 16 ranks. Medians are counted, and sums made, where a few steps' tiles lie. The census and a screen for delays go in lanes. Selection does not move values. Columns of calls that can have no delay are left out of the last two passes | 73.7 to 16.6. These were built and measured together, so their own gains are not known |
| A what-if of calls alone reads its columns once, and keeps the rest of the recording's table | About 18 to 5.0 |
| Prefetching rows and times | 5.0 to 4.1 for calls. None that shows for a full table |
| The search for slow ranks took a median for every rank, which was quadratic | 16.4 to 13.4 |
| Reading ahead takes whole epochs. One has 65 windows, and the limit was 64 | With the last change, on 65,536 ranks and 4 servers: the first `why` about slower compute from 19.7 to 11.5 processor seconds for 334 million events. Not measured alone |

| ns an event, before the last three changes | The recording | `--slow-comm by=20%` | `--slow-compute by=10%` |
|---|---|---|---|
| `ocean`, 8,192 ranks | 74 to 17 | 379 to 5.0 | 402 to 18 |
| `solver`, 2,048 | 33 to 12 | 384 to 4.5 | 362 to 13 |
| `split`, 2,048 | 41 to 14 | 392 to 20 | 392 to 17 |
| `hotspot`, 4,096 | 82 to 24 | 395 to 8.1 | 416 to 27 |
| `coupled`, 2,048 | 152 to 39 | 500 to 16 | 536 to 47 |
| LAMMPS, 4 | 152 to 142 | 715 to 172 | 881 to 185 |
| HPCC, 4, without steps | 19 to 27 | 125 to 44 | 134 to 38 |

A job without steps got slower, since its first epoch is now counted twice. Four ranks fill a quarter of the lanes.

## What stayed the same, and what did not

The entries have the same hash as before for the recording, slower compute and a delay: in those jobs, and in 504 tables of the judge's programs.

Two definitions changed. The least delay is a hundredth of a step's work, so slower calls moved it a little, and with it every ratio of compute.
A what-if of calls alone now keeps the recording's least delay while its own is within an eighth of that. An entry at the very threshold may differ
from before. Rounding the least delay would have kept the table a function of the work alone, but would have changed every recording's answers.
And compute at the end of an epoch is now read with its neighbours, so that it is a pause there as it is anywhere.

`tables::random_jobs_and_scenarios_give_the_plain_table` holds every quick way to a table that prices single events and judges every cell.
It takes other seeds from `RIPPLECAST_TABLES`, and held on 240 fresh jobs with up to six tables each.

## Rejected

- **Scaling the recording's entries,** with no reading at all. Each piece is rounded with a carry, so sums would be off by up to a nanosecond a piece.
- **Deriving the table of a delay or a slow node.** Either moves the medians of its steps, and so every rank's level. Keeping the recording's medians would
  make the evidence false, and keeping every rank's level in every epoch takes 40 million values for the hour.
- **Making only the steps that `why` asks about.** A delay is measured from a level, which needs all steps.

## Left

- A full table is at twice my estimate of its roofline, and that of calls at twice the probe. Most of what is left waits for memory: a row of cells has 384 bytes.
- The quick way is refused if the job polls, has ranks without steps, has 3 to 6 peers, or has any call that lies a sixteenth of the least delay above its peers.
  That holds for `split` and for the real traces here. They get a full table.
- The merges and the fetching of tiles were [redesigned](table-by-cohorts.md).
