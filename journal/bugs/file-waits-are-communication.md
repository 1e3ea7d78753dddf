# The wait for a file request counted as communication

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** in a table with `MPI_File_iwrite` and `MPI_Wait`: `--slow-io` changed nothing, and `--slow-comm` doubled the run.

**Cause.** The importer dropped the request from both rows, so the build saw a wait that completes nothing. In OTF2 such a request has no record, with the same result.

**Fix.** In a table, a wait or a test that completes only file requests is imported as a file call. In OTF2, so is one with the record of a file operation, or with no record while a file request may be open.
Paraver has no record of a request's end, so its reader counts the open file requests and sends. A wait that may be for either a file or a large send is the same in both cases, and the health report counts it as in doubt.
A trace that is stored already must be imported again.

**Tests.** `combined::the_wait_for_a_file_request_in_a_table_follows_slow_io_alone` in `crates/cli`, and `waits_and_tests_for_file_requests_are_file_calls` for OTF2 and for Paraver in `crates/formats`. Their files are made up.

**Cost.** One look-up for each wait that is imported.
