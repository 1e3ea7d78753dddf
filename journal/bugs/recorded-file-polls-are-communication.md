# A recorded job's polls of its own file request counted as communication

**Found by** a model that mended [the same in tables](polled-file-request-is-communication.md), by reading. Another showed it on a real job.

**It showed** under MPICH, with `MPI_File_iwrite_at` polled by `MPI_Test`. A run of 340 ms took 354 with `--slow-io by=100%`, and 530 with `--slow-comm by=100%`.

**Cause.** The recorder writes the test that completes such a request as a file call with no parts. The build took the polls before it for a loop that had found nothing.

**A first fix was undone.** It let any file call end a loop of tests in its region. A tester (a model) that had not written it then saw a step's whole work, with tests for a stop request in it, become part of a write of 4 bytes.

**Fix.** The library keeps the handles of a rank's open file requests, and marks a run of failed tests that named only those. The agent writes that as a file call, also while messages are open or other threads call MPI.
Passing the handles on instead would have made a record of each poll.

A loop that polls files and messages in turn waits for both, and stays communication. Work and pauses between the tests stay what they were, so only [the range](naps-hide-file-wait.md) of `--slow-io` holds them.

**Test.** `record::files::polls_are_file_calls_only_if_they_can_be_for_nothing_else`, in `crates/cli`.

**Cost.** A counter in each post and completion, and a lock in each test and completion while a file request is open. It was not timed.
