# The end of the log was read from memory

**Found by** a developer (a model), in reading a test that failed now and then.

**How it showed.** `raft_log_index` could name an entry that a power loss then took, for as long as a write lasted, up to 1 s.

**Cause.** It was read from the file only once a write had taken that long.

**Fix.** It waits for the write, and reads the file if that is slow. `--take-over` never relied on it: that compares logs which are
flushed, and is refused if a peer's is newer.

**Test.** `histories::the_end_of_a_log_...` in `crates/control`. It failed before.

**Cost.** `/metrics` waits for a write of the log that is under way, for up to 1 s.
