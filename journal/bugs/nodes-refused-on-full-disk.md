# `nodes` was refused on full disks

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** 429, "the job cannot be read: a server's disk is full", with any `restep` or snapshot that `nodes` had not seen before. Other questions answered.

**Cause.** Such a trace gets its summary when that is first needed, and `nodes` used only a stored one.

**Fix.** `nodes` still tries to store it, but answers from memory if that fails. Expiry still needs it stored.

**Other reads.** No other question stores a blob or changes the catalogue. `watch` makes snapshots, and a trace of an earlier release has to be built again, so those need room.

**Test.** `every_read_answers_on_a_full_disk_and_nodes_leaves_out_no_job` in `crates/cli`. It replaces one that demanded the refusal, and demands the same answer as with room.

**Cost.** While disks are full, each `nodes` asks for those summaries again. Not timed.
