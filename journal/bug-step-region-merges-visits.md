# A table's visits to the step region became one step (partly open)

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 1 step for 24 under `--step-region`, where only gaps lay between the visits.

**Cause.** A table has no entries into regions, so only a row outside the region ends a visit. A gap may as well lie within one.

**Fix.** If that leaves one visit, with gaps or several of the table's own steps in it, the import is refused with the ways that work. If
it leaves more, the report counts the table's steps that were joined. Dividing at each change of `step` was rejected: a region may be
chosen just to join steps.

**Test.** `table::visits_that_only_gaps_divide_are_not_taken_for_one_step`.

**Cost.** A table of truly one visit with gaps must be imported without the flag.

**Expected failure.** `tests/known_issues/cluster/step-region-merges-visits.py`. Rows divide half of its visits, and 12 become 6
steps.
