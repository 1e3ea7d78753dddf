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
