# A thread's missing definitions were passed over in silence

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a run of 500 ms for 200, from a Score-P archive that lacked the `.def` file of a thread that calls MPI. That file has the thread's clock offsets.

**Cause.** Only a rank's main thread was checked for the file.

**Fix.** Every thread with records is.

**Test.** `otf2::a_score_p_archive_needs_the_definitions_of_every_thread`.

**Cost.** An archive that lacks such a file is refused, even if that thread makes no MPI calls. Without the file, that cannot be told.
