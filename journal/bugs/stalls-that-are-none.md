# `stalls` listed steps that had "no stall"

**Found by** a tester of the clients (a model) that had not written the code. 0.3.0 has it too, and [an earlier fix](healthy-step-is-a-stall.md) mended only part.

**How it showed.** In a real LAMMPS trace with two ranks that are always slow, 75 of the first 100 entries said "with no stall", and so did the first.

**Cause.** A step's loss was weighed against what a slow rank costs a usual step, but it costs a step with five times the work five times as much. And all
small losses stayed [if `why` saw a stall in any of the 16 largest](idle-slow-rank-hides-stalls.md), which here it did in a few.

**Fix.** A loss is weighed by its step's work. The small ones stay if `why` sees a stall in at least half of the 16.

**Test.** `real::no_step_without_a_stall_is_listed_beside_ranks_that_are_always_slow`.

**Cost.** That trace has 11 entries instead of 590. Those that went include losses of under 0.07 ms in which `why` does name a rank: about one in six of those that were looked at.
It was [later asked about each](outweighed-by-majority.md).
