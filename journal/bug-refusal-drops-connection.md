# A wiped server dropped a connection instead of refusing (open)

`faults::a_wiped_first_server_that_is_cut_off_answers_no_call`, in `crates/cli`, failed in one of four runs of the whole suite. One call got "Peer disconnected", where a 503 with its cause was due.

**Cause.** Not traced. The call before may have been refused with its body unread, which closes a connection that the client then uses again.

**Expected failure.** None.
