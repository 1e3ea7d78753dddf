# A rank that turned slow early was not named first

**Found by** a tester with programs of its own (a model) that had not written the code. Rank 5 turned 50% slower in step 11 of 400, and the table of `stalls` had "no single one" for those steps. In the judge's programs, `why` led with a far slighter cause, or called such a rank's excess "more work".

**Cause.** A rank that is slow for seven eighths of the run has a level and no delays, so it is no origin. Its excess on the critical path went to whatever else differed from the usual step.

**Fix.** The table names the slow ranks. A level that the usual step lacks is taken out of the other causes, and takes its place among them by its size.

**Test.** `judged::a_node_that_turned_slow_early_comes_before_slighter_causes`, and `judged::stalls_names_a_rank_that_turned_slow_early` in `crates/cli`.

**Cost.** Not measured. A long step without an origin looks the slow ranks up twice.
