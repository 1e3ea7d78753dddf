# A restarted survivor showed nothing

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Without a majority, `/metrics` and the stale status gave 503 after a restart, so nothing said who should
take over.

**Cause.** Every caller was refused until the server had caught up.

**Fix.** The admin's first token gets both. Until the server has caught up they come from its log, and `raft_log_term` and
`raft_log_index` say where that ends.

**Test.** `restores::a_survivor_shows_its_log_...` in `crates/cli`.

**Cost.** Each such call replays the log.
