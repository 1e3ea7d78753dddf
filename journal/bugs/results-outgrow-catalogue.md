# Results of queued runs took the catalogue past its limit

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** 280 sweeps within all limits made a catalogue of 267 MiB, for a limit of 96.

**Cause.** Room was checked at the submit, without the results to come, and each was a megabyte.

**Fix.** A result no longer holds its [sweep's values](sweep-result-too-large.md), so it has some tens of kilobytes at most, and 64 KiB
is kept free for each job that has not ended.

**Test.** `the_results_of_queued_runs_fit_in_the_catalogue` in `crates/control`.

**Cost.** A full queue of 1,000 runs counts as 63 MiB of the catalogue until they end.
