# Polls of a file request counted as communication

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** in a table that polls `MPI_File_iwrite` with `MPI_Test`. `--slow-io by=100%` gave 402 ms for 600, and `--slow-comm` 597 for 400.

**Cause.** Only the test that completed the request was imported as a file call.

**Fix.** A failed test names no request, so it goes with the test or wait that ends its loop. The table's first pass notes those loops, and OTF2's reader looks ahead.
A first fix took only the tests that fail while no other request is open. A trace that is stored already must be imported again.

**Tests.** `table::a_failed_test_is_a_file_call_if_it_polls_a_file_request`, and `waits_and_tests_for_file_requests_are_file_calls` for OTF2 and Paraver, in `crates/formats`.

**Cost.** A few look-ups for each request and test. In OTF2, a loop of tests is read twice while both kinds of request are open. It was not measured.
