# A run with 256 changes answered no question (partly open)

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** `why`, `stalls`, `waits` and `diagnose` gave "it has 257 clauses".

**Cause.** Questions add clauses to the run's scenario, and went through the users' limits on clauses and balances.

**Fix.** Those limits are checked only when a scenario is submitted.

**Left.** The flags that `diagnose` prints for such a run hold its own changes too, so `run` refuses them for that limit.

**Test.** `a_run_with_the_most_changes_answers_questions` in `crates/cli`.

**Cost.** None.

**Expected failure.** `tests/known_issues/cluster/many-changes.py`.
