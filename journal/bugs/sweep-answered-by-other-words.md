# A sweep was answered by a run with other rows

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** `--sweep slow-compute.by=10%` gave an earlier plain run, with no rows, and a sweep of shares gave rows that were labelled
with periods.

**Cause.** The identity held the variants' changes, and not the words that label them.

**Fix.** It holds the sweep's setting and values as written.

**Test.** `a_plain_run_does_not_stand_in_for_a_sweep` in `crates/cli`, and
`a_sweep_is_identical_only_to_one_with_the_same_rows` in `crates/sim`.

**Cost.** A sweep whose values are spelt otherwise is simulated again.
