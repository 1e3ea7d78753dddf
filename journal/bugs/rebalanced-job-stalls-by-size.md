# A long job that is rebalanced a few times has thousands of stalls

It was new or worse with [the fix of epochs](judged-by-epoch.md).

**Found by** a tester of that fix (a model) that had not written the code.

**How it showed.** Twelve ranks swap their loads every 2,000 of 6,000 equal steps, and one stalls for 30 ms. In 2 million events that is one stall. With the same work in
6.5 million, it was 5,486 stalls and 5.4 s lost, and ten ranks were slow. Release 0.3.0 is right there, and wrong too with four deals. With 12 or 30 deals both are right.

**Cause.** Whole epochs above a rank's lowest level were booked as slow-downs. `mark_ordinary` takes those for moving work only if no rank has them in over
55% of the steps, and with three deals one has them in two. With two deals, ranks whose levels were close kept the higher one as their norm, and passed for slow throughout.

**Fix.** The survey says whether two thirds of a role's ranks change level between epochs. If so, compute that grows by less than four deviations of that movement,
between and within epochs, is ordinary. Ranks are then compared by their lightest lasting levels.

**Tests.** `sizes::loads_that_are_dealt_out_anew_are_no_fault_in_any_epochs` has 2 to 12 deals in 1 to 12 epochs, and
`sizes::a_slow_stretch_stands_out_from_loads_that_are_dealt_out_anew` a real fault among them. Only the tester's script showed the slow ranks of two deals.

**In one epoch** there is no survey, so the tester's job with two deals still had 1,638 stalls, and the first test's with six had 573. The same rule now goes by how the
ranks' levels wander within the epoch, with [the check that some peer gets lighter](one-rebalance-hides-faults.md). A larger stretch is moved work too, if one peer gave up
about as much and one is nearly as heavy. Without that last condition, faults that spanned several deals were lost in 4 of 600 random cases.

Of 245 random jobs whose loads are dealt out, drift or are balanced once, each judged in one epoch and in three, 197 of the 490 had a false finding before and 124 after. No planted
fault that was named before was lost.

**A deal keeps the total.** A stretch of any size is moved work if, at its ends, most loads change and their sum changes by under a third of that rank's.
Of 600 answers on random jobs with deals, to which nothing was adjusted, 194 named an innocent rank before and 117 after. The test is `moving::a_deal_may_give_one_rank_far_more_than_any_other`.

**Failed attempt.** Ranks that are level with their peers for most of a run can be slow throughout beside others' lightest loads. Asking that they exceed the peers' level too took 26 false findings
off 1,300 answers, but lost ranks that were 8 to 17% slower under a travelling load.

**Cost.** Speed was not measured. A slow rank that had less work until a deal evened that out now looks as if it was dealt more.
Of 1,068 planted faults, 107 went unnamed for 100 before, and of 1,071 in other seeds 54 for 56. [A fault can pass for a deal](fault-passes-for-a-deal.md).

**Left.** Where under two thirds of the ranks move by a few percent, or the total changes with a deal and the heaviest has no peer near it, a rank that a deal gave more work is called slow.
Excusing a stretch that lasts from just one deal to the next mended 8 of them, and was not kept.

Since [the rebuild](../why-on-the-loss-table.md), `stalls` also lists the peaks of loads that drift by only 6%. `moving::the_peaks_of_loads_that_drift_between_deals_are_stated_as_they_are` checks that their figures are true.
In 0.4.0, a load that drifts between deals has stalls in its last steps before one, in about half of 350 random jobs: [what was tried](drifting-loads-stand-out.md).

**Outcome: two truths give one trace.** A rank with 15% more load for one deal and one that is 15% slower then are the same
rows. With [the loss table](../loss-table.md) `diagnose` says that it computed 15% longer than its peers in those steps, with no
cause and no host to exclude. Loads that move among many ranks are one imbalance. Tests:
`statements::twins_of_load_and_pace_get_one_statement_with_no_cause`,
`statements::loads_that_travel_or_drift_between_deals_are_one_line_of_imbalance`.

**The peaks are twins too.** A load that drifts up until a deal and a core that slows down until then are the same rows. `stalls` says by how
much the rank exceeded its peers, with no cause, and a replay confirms each gain. A run of steps now stays one entry while its node has a delay of
half the worst, so 120 steps with six deals have at most ten entries, where they had 61. Test:
`moving::twins_of_a_drifting_load_and_a_drifting_pace_get_a_few_true_stalls_with_no_cause`.
