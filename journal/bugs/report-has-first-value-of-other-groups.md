# A report gave only a sweep's first value for further step groups

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** "+1.00%" for a group whose step the sweep doubles.

**Cause.** [The fix of the pages](pages-misstate.md) missed the report.

**Fix.** The report holds each group's spread.

**Test.** `report_groups::a_diff_charts_the_steps_that_it_compares_and_a_sweep_has_each_groups_values`.

**Cost.** One small chart for each group. It was not measured.
