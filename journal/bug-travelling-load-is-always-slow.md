# A short job with a travelling load gained ranks that are "always slow"

**Partly open.**

**Found by** a tester of the answers (a model) that had not written the code, as a lead. The model that mended it then compared random jobs with 0.3.0. It came with [an earlier fix](bug-fault-on-a-slow-rank.md), and was in no release.

**How it showed.** A wave of 12% goes half way round 32 ranks in 12 steps. Ten ranks were slow throughout, where 0.3.0 names none.

**Cause.** Beside loads that lie within 12%, the gap to a slow rank was measured from their middle. Loads that thin out upwards pass that with no gap at all.

**Fix.** There must be a real gap: 2% above loads of which half are level, or else 6%, with some rank 12% above.

A load's error was also taken to fall with the root of the steps' number, though a wave does not average out. In under 24 steps it is now at least that part of the loads' movement which neighbouring steps do not show.

**Failed attempt.** The second condition alone lost the slow ranks of seed 40507 of `diagnosed`.

**Test.** `moving::a_load_that_travels_for_a_few_steps_makes_no_rank_always_slow`.

**Left.** In eight steps, a wave moves as much from one step to the next as scatter does. Of 400 random jobs with waves of 7 to 15%, those with a slow rank fell from 77 to 24 in 12 to 24 steps, and only from 37 to 36 in eight.
Of 100 that nothing was adjusted to, they fell from 38 to 18. Those ranks do compute more than their peers over the run.

**Cost.** A rank under such a wave must be slower to be named: of 330 faults planted in those 400 jobs, 75 went unnamed for 70 before. No score of the real traces changed.

**Expected failure.** `tests/known_issues/answers/travelling-load-is-always-slow.py`.
