# A wiped server dropped a connection instead of refusing (fixed)

`faults::a_wiped_first_server_that_is_cut_off_answers_no_call`, in `crates/cli`, failed in one of four runs of the whole suite. One call got "Peer disconnected", where a 503 with its cause was due.

**Cause.** The call before was an upload, refused with its body unread. If the body has not all arrived by then, hyper closes the connection and does not say so. The client then uses it again.
Most routes hid this, since their small bodies are read early, to be passed on during an upgrade.

**Fix.** Any reply now waits up to 50 ms for the rest of the body, and otherwise says `Connection: close`. The test is `door::a_refusal_keeps_its_connection_or_says_that_it_closes`, in `crates/server`.
