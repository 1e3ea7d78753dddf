# Large runs were answered from a sample

**Found by** a tester of the answers (a model) that had not written the code, and the project's own records.

**How it showed.** Over 250 million events, or 15 million for a what-if on all ranks, a 300 ms stall gave "No stalls.",
ranks that stalled together had no origin, slow nodes were left out, and a recurrence ended with an epoch.

**Cause.** `why`, `stalls` and `steps` read only the epochs around a step and a dozen shards, and went by step lengths.
`diagnose` took its account from a sample of segments.

**Fix.** The second path is gone. Every question reads the books of the whole run, which the holders compute and the
asked server keeps. The table is still bounded, but keeps the eight largest entries of every step beside its 262,144
largest, joins a stretch across epochs into one entry, and says when it leaves any out.

**Also found.** At 65,536 ranks three stretches of a slow network were priced at a seventh of their cost, and at 1,024
not at all. A long stretch made shorter ones look like chance, and `diagnose` dropped the entry for transfers as a copy
of that for residuals. And `why` could panic on a slow call that it had not located (seed 2200137 of the judge), because
it looked up another rank's entry.

**Test.** `sizes::ranks_of_many_shards_that_stall_together_in_a_large_prediction_are_all_named`,
`sizes::several_stretches_of_a_slow_network_are_all_priced`, and that seed among those once missed.

**Scores.** Before and after this fix and the others to `blame`, on seeds that nothing was adjusted on. The judge's
2200000..2200599: the same 2 wrong ranks, 2 false "healthy" and 5 "cannot tell", and one panic less. `diagnosed`'s
50000..50299: 304, then 305 of 316 priced within 10%, and the same one missed. Faults 9100..9139 planted in `mitgcm-12` and
`lammps-melt-8`: the same three misses.

**Cost.** `ocean` on 65,536 ranks with 1.02 billion events, on two cold servers with `--threads 4 --memory 2GiB`. Each was
measured once through the command line, on a busy machine. Cells give seconds, CPU seconds and a server's peak.

| Question | 0.3.0 | Now |
|---|---|---|
| `why` | 0.4, 0.8, 175 MiB | 10.2, 45, 333 MiB |
| Another `why` | 0.2, 0.5 | 0.1, 0.2 |
| Then `stalls` | 0.2, 0.4 | 1.3, 4.5 |
| `diagnose` | 4.4, 23, 219 MiB | 14.5, 54, 308 MiB |
| `waits` | 1.7, 5.6, 349 MiB | 16.2, 63, 377 MiB |
| `stalls`, with a slow node; then `diagnose` | 0.2, 0.4; 7.6, 43, 236 MiB | 16.9, 56; 9.7, 35, 561 MiB |
| `stalls`, with a slow network; then `diagnose` | 0.3, 1.0; 23, 93, 486 MiB | 74, 381; 8.1, 22, 504 MiB |
| `why`, with all halos slower | 0.6, 1.6, 193 MiB | 56, 362, 352 MiB |

An hour of that job has 40 times the events. By these figures its first question would take 6 s on 300 cores, or 50 s
for a what-if on all ranks; that was not measured. A run without cuts is replayed by one server for `stalls` and `waits`.
