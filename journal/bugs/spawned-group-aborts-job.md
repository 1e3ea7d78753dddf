# A group with a spawned member crashed its job

**Found by** a tester of programs (a model) that had not written the code. 0.5.0 did not have it.

**How it showed.** A job passed one group with a spawned worker twice to `MPI_Comm_create_group`, and died in `MPI_Group_translate_ranks` under the recorder.

**Cause.** The library remembers a group's world ranks, and checks them by translating them back. Another job's member has `MPI_UNDEFINED` there, which is no rank.

**Fix.** Such a group is not remembered.

**Test.** `record::harmless::looking_at_a_call_before_it_is_made_ends_no_job`.

**Cost.** Such a group is translated at each use. That was not timed.
