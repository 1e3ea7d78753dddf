# Polls of a message became file calls

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a wait with no edge, and an innocent rank's file calls as the top finding, where it polled a halo while a write was open. In OTF2 that took a probe in the loop, and in a table one test of the file. 0.5.0 was right.

**Cause.** [The search for a loop's end](polled-file-request-is-communication.md) stopped early, and then chose the file.

**Fix.** While a message's request is open, a loop is a file's only if that request's completion is its last call.

**Test.** `waits_and_tests_for_file_requests_are_file_calls` for OTF2, and `table::a_failed_test_is_a_file_call_if_it_polls_a_file_request`.

**Cost.** Without a record of the file operation, OTF2's polls of a file beside an open message stay tests.
