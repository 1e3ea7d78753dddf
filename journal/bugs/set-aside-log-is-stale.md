# The log that was set aside could be out of date

**Found by** a tester (a model) that had not written the code, by reading. It was confirmed by a unit test, and not on real servers.

**How it would show.** A lone server with a full disk keeps its log in `raft.in-place`. If it then joined a cluster, the stale file `raft` was set aside and the true log cleared. Pins and deletions since the disk filled would be lost to an adoption.

**Fix.** The log sets itself aside, from wherever it is. With no room for that copy, the server refuses to join and changes nothing.

**Test.** `raft::in_place::tests::a_log_that_is_set_aside_has_what_was_written_in_place`.
