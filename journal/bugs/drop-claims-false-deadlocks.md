# `--drop` with `keep=` claims a deadlock that is none

**Found by** a tester (a model) that had not written the code. In an unmarked recording of OpenFOAM's icoFoam, `--drop call=allreduce,keep=10` is refused with "the job would deadlock ... select all of its members", though all are selected. `advise` then has no advice on the sums. LAMMPS with an empty rank is refused alike. The same calls with marked steps get their prediction.

**Cause.** Each rank picks its own end of a found step (`graph/src/steps/finder.rs`), so some have 994 sums in a step and others 995. `sim/src/reshape/drop.rs` counts `keep` by each rank's own step, and takes the mismatch for a deadlock.

**Fix.** If a collective would be dropped by only some members, the survey numbers each communicator's collectives, and gives each the step that it has on its first member. `keep` and `step=` then go by that. What is still torn is refused as before.

**Not chosen.** Counting across steps needs no table, but keeps other collectives than the manual says, and `step=` would still tear one. Moving the found steps' ends would change every other answer, and not help with marks that differ.

**Cost.** Such a job is counted and edited twice, and no two of its windows share an edit. The survey holds 12 bytes for each step and communicator.

**Test.** `exchanges::members_may_count_a_dropped_collective_in_different_steps` in `crates/cli`.
