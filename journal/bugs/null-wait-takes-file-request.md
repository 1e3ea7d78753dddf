# A wait for `MPI_PROC_NULL` used up a file request

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** the real wait of 50 ms following `--slow-comm`, in OTF2 and Paraver.

**Cause.** The first wait with no record counted, however brief.

**Fix.** Both readers count the requests that have no message, and brief waits end those first.

**Test.** `otf2::waits_and_tests_for_file_requests_are_file_calls`.

**Cost.** None that was measured.
