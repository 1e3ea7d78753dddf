# `diff` passed half a run with twice the iterations

**Found by** a tester of real programs and their answers (a model) that had not written the code.

**Showed as** "33% less" where an unmarked step was 34% slower. 0.5.0 was right.

**Cause.** Whole runs were compared if they held as many pieces of a loop with a quarter of the compute.

**Fix.** That loop must also outweigh the others. Otherwise `diff` refuses, and names `restep`.

**Test.** `like_work::whole_runs_are_not_compared_for_the_sake_of_a_lesser_loop`.

**Cost.** Such a pair needs `restep` first.
