# `--drop` with `keep=` claims a deadlock that is none (open)

**Found by** a tester (a model) that had not written the code. In an unmarked recording of OpenFOAM's icoFoam, `--drop call=allreduce,keep=10` is refused with "the job would deadlock ... select all of its members", though all are selected. `advise` then has no advice on the sums. LAMMPS with an empty rank is refused alike. The same calls with marked steps get their prediction.

**Cause.** Each rank picks its own end of a found step (`graph/src/steps/finder.rs`), so some have 994 sums in a step and others 995. `sim/src/reshape/drop.rs` counts `keep` by each rank's own step, and takes the mismatch for a deadlock.

**No fix has been tried yet.** The likeliest gives each collective one step for all its members, and counts by that.

**Expected failure.** `drop-claims-false-deadlocks` in `tests/known_issues`.
