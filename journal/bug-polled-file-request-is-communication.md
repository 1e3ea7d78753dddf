# Polls of a file request counted as communication

**Found by** a tester of recent fixes (a model) that had not written the code.

**It showed** in a table that polls `MPI_File_iwrite` with `MPI_Test`. `--slow-io by=100%` gave 402 ms for 600, and `--slow-comm` 597 for 400.

**Cause.** Only the test that completed the request was imported as a file call.

**Fix.** So is a test that fails while the rank has only file requests open. A trace that is stored already must be imported again.

**Test.** `table::a_failed_test_is_a_file_call_while_only_file_requests_are_open`, in `crates/formats`.

**Still open.** A failed test names no request. If a message's request is open too, only the test that ends the run of polls shows what was polled, and the importer does not look ahead.
`tests/known_issues/explanations/polled-file-request-is-communication.beside-receive.py` shows that.
By reading, tests of a file request in OTF2 are no file calls either, and once one has completed it, the next wait without a record is taken for a file call. No fix of that was tried.

**Cost.** Two more look-ups for each request in a table, in sets that are mostly empty. It was not measured.
