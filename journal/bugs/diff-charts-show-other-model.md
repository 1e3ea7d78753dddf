# A diff's charts showed another model than its text

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** steps of 101 ms beside 31, under "25 ms against 31".

**Cause.** The page and the report drew each run's main step group.

**Fix.** Each side of a diff gives its `group`, and both draw that.

**Test.** `report_groups::a_diff_charts_the_steps_that_it_compares_and_a_sweep_has_each_groups_values`.

**Cost.** None.
