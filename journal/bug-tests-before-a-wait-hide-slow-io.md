# A write that ended during work did not follow `--slow-io`

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** 1,000 ms with no range, for 1,100, under `--slow-io by=100%`. Tests of a write fail through 10 ms of work, and the wait after them takes no time. They prove that the write took 9.9 ms or more.

**Cause.** Only the time in file calls is scaled. [The pauses between tests](bug-naps-hide-file-wait.md) widen the range only if a test ends the request.

**Fixed for new recordings and tables.** The recorder and the reader of tables keep a file request's post and end in the chunks. The request has an edge from its post until its last failed test, which `--slow-io` scales: 1,098 ms.
Without tests, any length up to the wait gives the same rows, so the range holds them all. Its low end has no edge, since the graph tells a failed test from a small write only by its length. See [Open costs](open-costs.md).

**Still open** for other traces, whose replies are false and have no range. The only warning is that MPI-IO calls are not modelled.

| Trace | Reply | True change of the total |
|---|---|---|
| Paraver, with failed tests | "The job hardly notices" | 98 to 100 ms |
| Paraver or OTF2, with no test | The same | Up to 100 ms |
| A table that 0.6.0 imported | "No event changed" | 99 to 100 ms |

A stored trace must be recorded or imported again. OTF2 with tests has only the range from its pauses between them.

**Cost.** A server of 0.6.0 answers about the new recordings, but no release can import the table that it exports from one with a file request. Upgrade the server, and export again.

**Tests.** `twins::a_write_lasts_from_its_post_...` in `crates/sim`, and `combined::a_write_that_tests_found_unfinished_follows_slow_io` and `record::files` in `crates/cli`.
The expected failure is `tests/known_issues/explanations/tests-before-a-wait-hide-slow-io.py`.
