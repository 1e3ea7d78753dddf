# A write that ended during work did not follow `--slow-io`

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** 1,000 ms with no range, for 1,100, under `--slow-io by=100%`. Tests of a write fail through 10 ms of work, and the wait after them takes no time. They prove that the write took 9.9 ms or more.

**Cause.** Only the time in file calls is scaled. [The pauses between tests](naps-hide-file-wait.md) widen the range only if a test ends the request.

**Fixed for new recordings and tables.** The recorder and the reader of tables keep a file request's post and end in the chunks. The request has an edge from its post until its last failed test, which `--slow-io` scales: 1,098 ms.
Without tests, any length up to the wait gives the same rows, so the range holds them all. Its low end has no edge, since the graph tells a failed test from a small write only by its length. See [Open costs](../open-costs.md).

**Closed for other traces, as two truths with one input.** Their figure is still that of the time in file calls, and the range now holds a write of any length.

| Trace | The range of `--slow-io` allows for |
|---|---|
| Paraver or OTF2 | All ranks' time from a request's post to its wait. A test may have failed, so only a wait or a record of the end stops the count |
| Imported with MPI-IO calls, or recorded with file requests, before 0.7 | The whole run. A note says to import or record it again |

Such traces are known by their counters, which now have other words. "No event changed" needs a range of no width. "Hardly notices" and "stays at" need one whose ends are negligible too, under any change.

**Limits.** The margin adds up the ranks, so it is far wider than an edge's range, and it does not start at the last failed test. It does not cover quicker work that uncovers such a write.
A table that is exported from one of these traces has no requests, and so loses the margin.

**Cost.** A server of 0.6.0 answers about the new recordings, but no release can import the table that it exports from one with a file request. Upgrade the server, and export again.

**Tests.** `twins::a_write_lasts_from_its_post_...` in `crates/sim`, and `combined::a_write_that_tests_found_unfinished_follows_slow_io` and `record::files` in `crates/cli`.
For other traces: `combined::the_range_of_slow_io_holds_a_write_that_work_hid_...`, `otf2::the_time_beside_an_untested_...` and `files::a_trace_that_was_stored_without_...`.
