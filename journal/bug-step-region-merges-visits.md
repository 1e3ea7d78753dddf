# A table's visits to the step region became one step (partly open)

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 1 step for 24 under `--step-region`, where only gaps lay between the visits, and as 6 for 12 where rows lay between half of them.

**Cause.** A table has no entries into regions, so only a row outside the region ended a visit. A gap may as well lie within one.

**Fix.** If that leaves one visit, with gaps or several of the table's own steps in it, the import is refused with the ways that work.
If it leaves more, those show with which rows a visit begins and ends. Gaps then divide visits too, if they lie only between such an end and such a
beginning, the region has compute rows, and all ranks come to as many visits. Dividing at each change of `step` was rejected: a region may be
chosen just to join steps.

**Left.** Where visits have other gaps too, or both rows lie in one region within the step's, a loop in one visit gives just the same rows as two visits.
Refusing those tables would refuse every such loop. They keep the fewer steps, and the report counts the gaps or the table's steps that were joined.

**Tests.** `table::visits_that_only_gaps_divide_are_not_taken_for_one_step` and `table::gaps_divide_visits_where_rows_cover_the_rest_of_them`.

**Cost.** A table of truly one visit with gaps must be imported without the flag.

**Expected failure.** `tests/known_issues/cluster/step-region-merges-visits.py`. Its visits have gaps within them too.
