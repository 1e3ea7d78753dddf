# Restarted noise added too little time

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** on 384 ranks whose steps begin with 40 halo exchanges. Over 256 seeds, `--jitter share=2%` added 5% less than with `--noise-clock exact`,
33% less with `region=halo`, and 12% less beside `--slow-compute by=-90%`. The promise is 1%.

**Cause.** Outside a crowd, a segment began with no detour under way. A cut shows that only of the last rank to enter it: the others were waiting, and exchanges
pass their detours on. Segments were measured in recorded time, which says nothing of how much of it the noise selects, or of what other changes leave.

**Fix.** A restart can cost all the noise between two cuts, so the rule now counts cuts: one fixed cut in 127, and fewer where detours come in chains. A crowd must be so
large that it has no lulls. Noise in some regions keeps one clock, and noise in some steps keeps one through those steps.
The bound takes the intervals after restarts to be like the others on average. Their distance is a prime, so that no rhythm of the job meets them more often.

**Not built.** Detours under way at every start are right for ranks that waited, and wrong for the others. A rule that reads the other changes would give a mend
other detours than the run that it mends. A warm-up before each segment would allow short segments, but needs tiles from another server and a stored offset.

**Test.** `noise::restarts_move_the_time_that_noise_adds_by_under_a_hundredth`, in `crates/sim`.

**Cost.** A segment of `ocean` was about one step, and is now over a hundred. So a short trace keeps one clock, and a long one is relayed where it has fewer segments than
cores. Runs with random noise have other digests. On a billion events, a run with jitter on one node went from 0.05 s to 0.38, and one with jitter everywhere from 0.20 to 0.61.
A short run so became one task, and `one_lasting_fault_costs_at_most_two_seconds` lost 4.25 s with it. A cluster now relays such a run if that is faster at all, and not only by a fifth.
