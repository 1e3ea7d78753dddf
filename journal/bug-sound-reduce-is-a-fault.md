# A sound job's non-blocking reduce is called slower on some ranks (open)

**Found by** the judge, in 3 of 583 clean jobs: seeds 140000064, 140000436 and 140000928. Release 0.6.0 had none in 100 others.

**How it shows.** `diagnose` says that calls in `sum` took up to 40 us a step longer on some ranks than on their peers. Each job has 48 ranks or more, a reduce and non-blocking collectives.

**Cause.** Not traced. It most likely came with [flights](flights.md). The 40 us are just under the 50 from which the build gives a wait for a third rank an edge, so such a wait may pass for a slower message.

**Expected failure.** `judged::a_sound_non_blocking_reduce_is_no_fault` in `crates/blame`.
