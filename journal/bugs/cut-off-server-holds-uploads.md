# A server that is cut off holds a large upload (open)

**Found by** a tester (a model) that had not written the code. From 24 servers on, one that is cut off takes 8 s to give 503 for an upload of over 64 KiB, or 4 s without a token. Clients are promised 2 s, which small calls get. `/metrics` with a user's token also takes 8 s. The client then goes on to another server, and nothing is lost.

**Cause.** `server/src/http/cut_off.rs` exempts large bodies from its check. With a token, the route then waits for the leader before anything else guards it.

**No fix has been tried yet.** The likeliest starts that check once the body has arrived.

**Expected failure.** `cut-off-server-holds-uploads` in `tests/known_issues`.
