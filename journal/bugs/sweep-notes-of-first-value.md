# A sweep had only its first value's notes

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** `--sweep network.latency=+1us,-1ms` was cut to 0 with no word, and a sweep of detours stated the first length for all.

**Cause.** The summary took the notes of the first variant.

**Fix.** A run has the notes of all values, and one that does not hold for all names those that it holds for. Past 16 kB of such notes, the
rest are counted.

**Test.** `a_sweep_has_the_notes_of_all_its_values_and_says_whose_they_are` in `crates/cli`.

**Cost.** None.
