# A loss table that grows with its job

## The problem

A snapshot's build and run cost the same at any age, but its table did not: 0.35 CPU s at minute 5 of 256 ranks, and 2.65 at minute 60.
Only the bands' medians and cells were kept. Each cohort still fetched all its cells, summed and levelled them, and then searched them for delays.
On 300 machines that took 5 s of each snapshot of the hour, and 11 s between its sealed run and the first `why`.

The table must be that of the same steps imported at once, and three of its figures depend on the whole run:

| Figure | Bears on |
|---|---|
| The least delay, a hundredth of the median step | Every ratio, and so each epoch's levels and scatters |
| Each rank's level in each column, which is the usual one of its epochs' | Whether any cell of that rank is a delay or a lull |
| Each column's scatter | The same, for all ranks |

## Options

| Option | Verdict |
|---|---|
| Keep the bands alone | Built first. It saves reading tiles, and left the table 7.6 times as dear at minute 60 as at minute 5 |
| Judge a watched job's last steps against a sliding window | Not built. `watch` and `diagnose --steps` would differ, and a fault that lasts would become the reference |
| Freeze all three figures at each fourfold growth | Not built. The sealed table would go by as little as a quarter of the job |
| Keep each epoch's entries while the figures are exactly the same | Not built. A bundle has about a hundred levels in units of 0.01%, so some would nearly always have moved |
| **Round the least delay, keep each bundle's sums and levels, and remember which epochs are calm with some leeway** | Built |

## How it works

Once a job has a whole epoch, its least delay is rounded down to five bits, so by at most 6%. That is the only change to any table. An epoch's sums and levels
then stay, and the server that judges a bundle keeps them under a hash of all the tiles up to the next step. A growing job has a power of two of cohorts, on its first holders,
so bundles move only when that number doubles.

An epoch is *calm* if it can have no entry while each level stays within an eighth of the least share, and no scatter falls by over an eighth. Calm epochs are skipped,
and their cells are not fetched. If a level or scatter leaves that room, the bundle's epochs are screened again. All other epochs are judged as before.

Readings and sums have a cache apart from cells, which are about fifty times as large. Before, a server that ran out of room for cells lost the medians with them.

## What went wrong on the way

I first took the existing screen for the test of calm. It passed no epoch of `ocean`: in a thousand steps some rank always has a cell over its bar, though it loses far less than a delay must.
Adding up those cells by step left 47 of 48 bundles' epochs calm with 128 ranks.

## Measured

`benches/watching.py --jobs 1 --ranks 2048 --servers 2 --threads 4`, once for each age, side by side on 32 quiet cores. It counts all that the servers do, with the upload and their background work.

| | Minute 5 | Minute 60 | Ratio |
|---|---|---|---|
| CPU seconds from one snapshot to the next | 3.38 | 5.08 | **1.5, for a target of 1.2** |
| Seconds between snapshots | 5.1 | 6.8 | |
| Cores | 0.66 | 0.75 | 1.14 |

With 384 ranks on a loaded machine it was 0.92 and 1.18 s, or 1.3 times. The largest extras in that profile were reading and hashing files, probably the scrubbing of packs.

## What still grows with the job

- Epochs with an entry are judged again at each snapshot. In a noisy job that is all of them, so it saves only the first of the two passes.
- The medians, a few for each step, still travel with each pass, and are searched for slowdowns and rhythms from the start.
- Bands that end between a rank's polls are read again, and so are ranks without steps.
