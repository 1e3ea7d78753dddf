# `stalls` kept or dropped small losses by a vote

**Found by** a tester of the answers (a model) that had not written the code. It came with [an earlier fix](bug-stalls-that-are-none.md), and was in no release.

**How it showed.** A real LAMMPS trace with two slow ranks had 11 entries, and no note. Steps for which `why` names an origin were missing.
With a fault added, 59 of the first 100 entries said "with no stall".

**Cause.** `why` was asked about 16 of the small losses, and their majority decided for nearly 600.

**Fix.** It is asked about each, up to 1,000 in each of two sizes. Where steps are large the limit falls to as many as have a million events, and at least 16.
Past the limit the old guess remains, and `notes` says for how many. The limit is fixed, so that pages fit together, and `--steps` gives it to fewer steps.

**Tests.** `real::small_stalls_are_listed_among_many_steps_that_slow_ranks_outweigh` and `books::a_note_counts_the_losses_beside_a_slow_rank_that_were_not_checked`.

**Left.** Past the limit a guess can still be wrong. That has no expected failure.

**Cost.** Only runs with a rank that is always slow pay, in `stalls` and in `steps`. On that trace, 606 explanations took 4 s, where all of `stalls` took
0.9 s before. That was a debug build on a busy machine. 0.3.0 was not timed.
