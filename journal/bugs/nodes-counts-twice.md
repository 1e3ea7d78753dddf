# `nodes` counted a recording that was imported twice as two jobs (fixed)

A job was known by the trace under which its chunks were uploaded, so snapshots and resteps counted once. A second import has chunks of its own,
and a host could reach the exclude list on one job's evidence. Now each summary has a fingerprint of about 80 bytes, in the catalogue.
`diff/src/same_job.rs` has the rules, and `nodes::` in `crates/cli` the tests.

| Option | Outcome |
|---|---|
| The file's fingerprint, the chunks' hashes or the run's digest | Not tried: each changes with the options of an import |
| A mark that `export` writes | Not tried: earlier exports lack it, and it does nothing for a second import |
| Labels, or `--recorded-at` | Not tried: a second import may give others |
| Rank 0's call times, on its own clock | Kept. No option changes them. Alone, they join two rings whose stalls never reach rank 0 |
| With each rank's time in compute | Still joined two rings with a stall on one rank in different steps. The sum of all waits parts them |
| The ends of the steps | Kept: an export is on the repaired clock. A window of steps is found among them, in the stored summary |
| Those alone | A spool's export with `--step-region` counted twice, having neither. Its start, length and totals now join it |

Each of the 13 shared real traces that import, and four releases' spools, was imported again with other clocks and steps, and from exports of all of it,
of two windows and of two ranks. Each counts once.

Two cases cannot be told from the input. A made-up job with the same times as another, or a table with just its first steps, is that job.
A table that lacks ranks has other steps than its source, so it is left out if a job on its hosts spans it. The reply's notes name both kinds.
