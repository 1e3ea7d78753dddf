# A slow node was blamed for steps in which it kept up

**Found by** a tester of the answers (a model) that had not written the code. A node was slow but for steps 301..359 of 700. It was slow "throughout", and `why --step 330` blamed it for 25 ms.

**Cause.** Only the lulls at either end of the run were taken out of a level's steps.

**Fix.** So are three or more lulls in a row anywhere, and `why` gives the stretch around its step as `slow_steps`. `why` also goes by the step itself: by the table's lull, or
by the rank's cells if the level is too slight to have lulls. `diagnose` still gives so slight a level all its steps, as a mean.

**Failed attempts.** The first left the step an `imbalance` of the same rank. The second needed eight lulls, and [took a milder spell for one](milder-spell-called-healthy.md).
A tester of the third (a model) showed that it cleared a far slower rank along with its neighbour, and a rank by the scatter of one region of twenty.

**Tests.** `denials::a_slow_rank_is_not_blamed_for_a_spell_in_which_it_kept_up`, and the next three.

**Cost.** Not measured. One more pass over the steps of each level that has lulls. A `why` without an origin reads that step of each slightly slow rank.
