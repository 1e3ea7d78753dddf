# Restarted noise added too little time

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** on 384 ranks whose steps begin with 40 halo exchanges. Over 256 seeds, `--jitter share=2%` added 5% less than with `--noise-clock exact`,
33% less with `region=halo`, and 12% less beside `--slow-compute by=-90%`. The promise is 1%.

**Cause.** Outside a crowd, a segment began with no detour under way. A cut shows that only of the last rank to enter it: the others were waiting, and exchanges
pass their detours on. Segments were measured in recorded time, which says nothing of how much of it the noise selects, or of what other changes leave.

**A first fix failed.** It allowed one restart in 127 fixed cuts, and took the intervals after restarts to be like the others. With `--slow-compute by=-99.9%` that added 1.03% too little,
with a standard error of 0.33%. A standalone model of that job gave 0.60% ± 0.11 too little over 60,000 seeds, so the bias was real. It had no bound either, since a job's exchanges may follow just the cuts that restart.

**Fix.** Noise restarts only where that changes no timeline's chance. If all ranks share their detours, the last rank to reach a cut shows that none is under way, and later ones do not depend on the past.
Noise with `step=` has moved nothing before those steps, so it meets them at a moment like any other. All other noise keeps one clock.

**Not built.** Detours under way at every start are right for ranks that waited, and wrong for the others. A rule that reads the other changes would give a mend
other detours than the run that it mends. Drawing afresh at every cut, and carrying over the detours under way, would be exact, and two runs of it would soon agree from any start. It would allow
short segments after a warm-up, but needs tiles from another server, and another state in every sweep.

**Tests.** `noise::restarts_move_the_time_that_noise_adds_by_under_a_hundredth` in `crates/sim` demands the exact clock's digests, or a flat 1% over fixed seeds that resolve it. `faults::noise_that_restarts_gives_the_same_results_through_faults` in `crates/cli` pauses and kills servers.

**Cost.** Random jitter on a node, or on all ranks, takes as long as with `--noise-clock exact`, and has its digests. On a billion events the first fix had left one or two segments: jitter on one node went from 0.05 s to 0.38, and everywhere from 0.20 to 0.61.
With one segment, on a busier host, they took 0.78 s against 0.06, and 1.18 against 0.30.
The hour of `ocean` had under 70 segments with it, and now has one, which is relayed. That was not timed.
A short run so became one task, and `one_lasting_fault_costs_at_most_two_seconds` lost 4.25 s with it. A cluster now relays such a run if that is faster at all, and not only by a fifth.
