# A deleted trace emptied its spool

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** After `delete` in mid-job, the agents opened a new trace, went on from their old position, and cut their
files to stubs. `record` said that the recording was kept.

**Cause.** An acknowledgement was taken as proof for good, though its trace can be deleted, refused or rolled back, and the mark
named no trace.

**Fix.** Agents never shorten a file, so there is no mark to bind. An agent that finds another trace behind the name starts from
its first byte. `record` removes a default spool only when its trace is ready with this recording's identity, or when a listing
that succeeded shows no rank: a failed listing used to count as an empty one. It sends nothing if the ranks have made the whole trace.

**Not taken.** Stubs with the trace's id would still leave a `--spool` that is called kept, and imports nowhere else.

**Test.** `record::kept::a_trace_that_is_deleted_under_its_job_takes_nothing_from_the_spool`.

**Cost.** A spool of `--spool` or `--env` keeps its full size after the upload. Its peak is the same. If some rank was not
acknowledged, the import sends all ranks again and not only that one.
