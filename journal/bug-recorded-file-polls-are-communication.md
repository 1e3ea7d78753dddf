# A recorded job's polls of its own file request counted as communication

**Found by** a model that mended [the same in tables](bug-polled-file-request-is-communication.md), by reading. Another showed it on a real job.

**It showed** under MPICH, with `MPI_File_iwrite_at` polled by `MPI_Test`. A run of 340 ms took 354 with `--slow-io by=100%`, and 530 with `--slow-comm by=100%`.

**Cause.** The recorder writes the test that completes such a request as a file call with no parts. The build took the polls before it for a loop that had found nothing.

**A first fix was undone.** It let any file call end a loop of tests in its region. A tester (a model) that had not written it then saw a step's whole work, with tests for a stop request in it, become part of a write of 4 bytes.

**Fix.** The agent writes a failed test as a file call while the rank has only file requests open. Work and pauses between the tests stay what they were.

**Left.** A failed test names no request, so it stays communication while a message's request is open too, or other threads call MPI. Pauses between the tests do not follow `--slow-io`.
The expected failure is `recorder/recorded-file-polls-are-communication.py`.

**Test.** `record::files::polls_are_file_calls_only_if_they_can_be_for_nothing_else`, in `crates/cli`.

**Cost.** A counter in each post and completion. It was not timed.
