# A short job with a travelling load gained ranks that are "always slow"

**Found by** a tester of the answers (a model) that had not written the code, as a lead. The model that mended it then compared random jobs with 0.3.0. It came with [an earlier fix](fault-on-a-slow-rank.md), and was in no release.

**How it showed.** A wave of 12% goes half way round 32 ranks in 12 steps. Ten ranks were slow throughout, where 0.3.0 names none.

**Cause.** Beside loads that lie within 12%, the gap to a slow rank was measured from their middle. Loads that thin out upwards pass that with no gap at all.

**Fix.** There must be a real gap: 2% above loads of which half are level, or else 6%, with some rank 12% above.

**Failed attempt.** The second condition alone lost the slow ranks of seed 40507 of `diagnosed`.

Counting the loads' drift as their error, in under 24 steps, cut the jobs with a slow rank from 38 to 18 of 100. It [hid ranks that are slow](short-job-hides-slow-rank.md), and was undone.

**Test.** `moving::a_load_that_travels_for_a_few_steps_makes_no_rank_always_slow`.

**Left.** Of 100 such jobs with waves of 7 to 15%, 0.3.0 calls a rank slow in 46. It was 60, and is now 51. Those ranks do compute more than their peers over the run, and twelve steps do not tell a wave from scatter.

**Cost.** None is known.

**Outcome: fixed.** With [the loss table](../loss-table.md) the crest is one imbalance, since no gap parts it from the other
loads. Test: `statements::loads_that_travel_or_drift_between_deals_are_one_line_of_imbalance`.
