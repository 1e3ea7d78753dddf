# `why` says that nobody waited (closed)

**Found by** testers of the answers (models) that had not written the code. A rank was 30 ms slow in each of ten iterations, and 15 ranks waited 300 ms for it.
`why` named the rank, said "No other rank waited", and gave no chain.

**Cause.** Only one wait that grew by half of the whole gain was a victim, and an empty chain was worded as a measurement.
The same sentence came for a detour of `--jitter` before a global sum, whose path ends on the late rank, for victims that wait only in a later
step, and for those held by a message that was already under way (the judge's seed 41005813).

**Fix.** Every wait that the delay made longer is a candidate: first those with half of it, then the largest part in the step, then the first of
a later step. Failing those, the chain is the first call that the origin held up, or else a rank that stalled with it (seed 61000264). The sentence is printed only if the wave was followed and
hit no rank, and it states its bound of a tenth. A chain that cannot be traced, as for some detours, is called that.

**Tests.** `denials::a_delay_that_comes_in_many_iterations_has_a_chain` and `a_detour_before_a_global_sum_has_a_chain`. The judge now compares the
rows with and without each origin, and rejects the sentence or a missing chain if any other rank was late.

**Cost.** Not measured. The comparison rates more calls, and simulates nothing more.
