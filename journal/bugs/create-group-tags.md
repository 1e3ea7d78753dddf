# Communicators of one group were confused

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** A job whose threads called `MPI_Comm_create_group` with different tags was refused, since its collectives did not line up.

**Cause.** A communicator was named by its members and the order of returns, which differs between ranks.

**Fix.** Its name also holds the call's parent and tag, and the text tag of the two calls of MPI 4 that have one. `MPI_Intercomm_create` is as it was, since
only its leaders need agree on a tag.

**Test.** `record::threads::communicators_of_one_group_are_told_apart_by_their_tags`.

**Cost.** None.
