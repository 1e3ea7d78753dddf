# A job that deadlocks in its first steps gets faults that it never had (open)

**Found by** a tester (a model) that had not written the code. An unmarked job deadlocks in its first or second step. `diagnose` adds stalls of an innocent rank, or a slowdown of 97.6%. In four such recordings the deadlock itself was named rightly, and the work that opens each time step was called a fault worth 48% to 79% of the run. A deadlock in the third step had no such finding.

**Cause.** With under three rounds of the time loop, the finder takes an inner loop's rounds for the steps. Those that hold the rest of a time step then look long.

**No fix has been tried yet.** The likeliest compares only found steps that make the same calls, and otherwise says that the job is too short to judge.

**Expected failure.** `early-deadlock-invents-faults` in `tests/known_issues`.
