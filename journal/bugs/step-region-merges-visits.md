# A table's visits to the step region became one step

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 1 step for 24 under `--step-region`, where only gaps lay between the visits, and as 6 for 12 where rows lay between half of them.

**Cause.** A table has no entries into regions, so only a row outside the region ended a visit. A gap may as well lie within one.

**Fix.** If that leaves one visit, with gaps or several of the table's own steps in it, the import is refused with the ways that work.
If it leaves more, the report counts the table's steps that were joined, or else the gaps after which a visit's first row comes again.

**Tried.** Dividing at each change of `step` was rejected: a region may be chosen just to join steps. Dividing at those gaps, where rows cover the rest of a visit, gave the
12 steps. It was undone when a tester of the fix (a model) showed 36 steps for 12 visits of three stages with an untimed update between them. Six visits of two stages
are row for row twelve visits of one, so no rule is right for both, and refusing them would refuse sound tables.

**Tests.** `table::visits_that_only_gaps_divide_are_not_taken_for_one_step` and `table::gaps_after_which_a_visit_begins_again_are_counted_and_divide_nothing`.

**Cost.** A table of truly one visit with gaps must be imported without the flag.

**Closed in 0.5.0:** the import is refused, with a flag for each twin. See [two-readings.md](../two-readings.md), and `two_readings::six_visits_of_two_stages_or_twelve_of_one` in `crates/cli`.
