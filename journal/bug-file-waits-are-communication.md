# The wait for a file request counted as communication

**Found by** a tester of the engine (a model) that had not written the code.

**It showed** in a table with `MPI_File_iwrite` and `MPI_Wait`: `--slow-io` changed nothing, and `--slow-comm` doubled the run.

**Cause.** The importer dropped the request from both rows, so the build saw a wait that completes nothing. In OTF2 such a request has no record, with the same result.

**Fix.** In a table, a wait or a test that completes only file requests is imported as a file call. In OTF2, so is a wait with no record while a request of `MPI_File_iread` or
`MPI_File_iwrite`, in any of their independent forms, may be open. A trace that is stored already must be imported again.

**Test.** `combined::the_wait_for_a_file_request_in_a_table_follows_slow_io_alone`, in `crates/cli`. No archive with such a wait was tried.

**Cost.** One look-up for each wait that is imported.
