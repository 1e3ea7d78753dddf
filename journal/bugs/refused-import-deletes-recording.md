# A refused import deleted the only copy of a recording

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** An import that was started before its job ended opened the trace. The agents uploaded into it and cut their files to stubs, the build was
refused, and the import removed the trace.

**Cause.** The agents took an acknowledgement as proof for good.

**Fix.** They never shorten a file (spool-emptied.md).

**Test.** `record::kept::a_trace_that_is_deleted_under_its_job_takes_nothing_from_the_spool`.

**Cost.** As there.
