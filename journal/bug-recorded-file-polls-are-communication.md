# A recorded job's polls of its own file request counted as communication

**Found by** a model that mended [the same in tables](bug-polled-file-request-is-communication.md), by reading. Another showed it on a real job.

**It showed** under MPICH, with `MPI_File_iwrite_at` polled by `MPI_Test`. A run of 340 ms took 354 with `--slow-io by=100%`, and 530 with `--slow-comm by=100%`.

**Cause.** The recorder writes the test that completes such a request as a file call with no parts. The build took the polls before it for a loop that had found nothing.

**Fix.** A file call ends a loop of three or more tests in its own region, and the whole loop is then a file call (`graph/src/read/polling.rs`). A run of 330 ms now takes 570 and 331.
A loop that gives up on a message, and at once writes a file from the same function, has the same rows, and is read so too.

**Test.** `files::file_calls_follow_slow_io_alone`, in `crates/sim`.

**Cost.** One comparison for each call that follows a failed poll. It was not timed.
