# `stalls` kept or dropped small losses by a vote

**Found by** a tester of the answers (a model) that had not written the code. It came with [an earlier fix](stalls-that-are-none.md), and was in no release.

**How it showed.** A real LAMMPS trace with two slow ranks had 11 entries, and no note. Steps for which `why` names an origin were missing.
With a fault added, 59 of the first 100 entries said "with no stall".

**Cause.** `why` was asked about 16 of the small losses, and their majority decided for nearly 600.

**Fix.** It is asked about each, however many there are. The verdicts stay with the run's books, so the next page or question does not pay again.

**Failed attempt.** A limit of 16 to 1,000 checks, with a note, still dropped all 30 stalls of the second test's job.

**Tests.** `real::small_stalls_are_listed_among_many_steps_that_slow_ranks_outweigh` and `books::every_loss_beside_a_slow_rank_is_checked_however_many_there_are`.

**Cost.** Only runs with a rank that is always slow pay, in the first `stalls` or `steps`: one `why` without its chain for each step that lost less than twice what that rank does.
On that trace `stalls` takes 4.8 s for 0.3.0's 0.2. On a prediction of 4,096 ranks with 100 such steps, it takes 3.2 s for 0.7. Each was timed once, on a busy machine.
A tester of the fix (a model) measured 0.28 s a loss for `ocean` on 65,536 ranks, and 0.15 s for `solver` on 4,096, also on a busy machine.
Scaled up, losses in a quarter of 8,500 such `ocean` steps take ten minutes, and `solver` on 65,536 ranks over 2 s each. Checks side by side would each need their own windows in memory.
