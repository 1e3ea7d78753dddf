# A coupled job's table that stopped early had no warning

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** The rows of `coupled` ended after two thirds. The import gave no warning, and the last step took 14 ms for 96.

**Cause.** The last step had to be short on every rank, and output servers had made all their calls in it.

**Fix.** It is enough that it is short on most ranks.

**Test.** `killed::a_short_last_step_is_told_though_a_server_has_made_all_its_calls_in_it` in `crates/graph`.

**Cost.** None.
