# A truncated receive shifted later matches

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** After one `MPI_Recv` had returned `MPI_ERR_TRUNCATE`, each later receive on its channel was paired with the send before its own.

**Cause.** Any call that failed was recorded with no message, though this one takes its message.

**Fix.** A call whose error is of that class is recorded as if it had succeeded, be it a receive, a wait or a collective.

**Test.** `record::marks::a_truncated_receive_has_taken_its_message`.

**Cost.** None.
