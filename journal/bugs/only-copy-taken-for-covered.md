# A server with the only copy was released (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** A `serve --alone` grew into a cluster, and rebooted before it had handed its data over. It counted as not needed. Acknowledged chunks
gave 404, a backup left them out, and other bytes were taken under their keys.

**Cause.** Every proof that a chunk is absent rests on two machines having had it. Nothing noted that a server which is alone saves one copy.

**Fix.** When a second server joins a lone one that has traces, the catalogue notes a lost machine, as after `cluster forget`. So until a count
has found all data on its holders, no server that is away is released or spoken for.

**Test.** `custody::a_server_that_was_alone_...` in `crates/control`.

**Cost.** Until that count, open traces from before the growth give 503 while any server is down.
