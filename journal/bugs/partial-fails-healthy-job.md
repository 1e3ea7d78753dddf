# `record --partial` failed a job that had succeeded

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** If the ranks' uploads had sealed the trace, `record --partial` exited with 1 and advised `--partial`.

**Cause.** The server refused to cut a trace that was not marked as partial, even one that was sealed and whole.

**Fix.** It refuses only while the trace is open.

**Test.** `record::kept::a_trace_that_is_whole_takes_an_import_that_would_allow_less`.

**Cost.** None.
