# A run with 256 changes answered no question

**Found by** a tester of the runs (a model) that had not written the code.

**How it showed.** `why`, `stalls`, `waits` and `diagnose` gave "it has 257 clauses".

**Cause.** Questions add clauses to the run's scenario, and went through the users' limits on clauses and balances.

**Fix.** Those limits are checked only when a scenario is submitted. The flags that `diagnose` prints hold the run's own changes too, so `run`
refused them. Clauses that take time out now have room beyond the 256, up to 1,024 in all.

**Left.** `run` can still refuse the flags for a run that has over 768 clauses, or 8 of `--balance`.

No fix is possible while scenarios have a limit. A finding's flags are the run's own and at least one more, so they pass any limit that the run just meets. More room for mends
only moves that point, as it did from 256 to 1,024, since a mended run can be diagnosed in turn. So would naming a run as the base of another. The limits bound a run's memory, and the refusal names them.
`diagnose` itself still prices such findings.

**Tests.** `a_run_with_the_most_changes_answers_questions` and `the_mends_of_a_run_with_the_most_changes_can_be_run` in `crates/cli`.

**Cost.** None.

**Outcome: fixed.** `diagnose` adds `--mend` clauses, which have a limit of their own, and adds no `--balance` to a run that
has one. Only a run that has 1,024 of `--mend` already is refused, with the limit. Test:
`the_mends_of_a_run_with_the_most_changes_can_be_run`.
