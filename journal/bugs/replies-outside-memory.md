# Replies that waited for their clients did not count against `--memory`

**Found by** a tester of the core (a model) that had not written the code. Its script was lost, so the cases were built again from the code.

**Showed as** these peaks of a server with `--memory 256MiB`, whose clients ask and read nothing. Each was measured once, the fix in a test build.

| Clients | Reply | Before | After |
|---|---|---|---|
| 60 | A chunk of 15 MiB | 973 MiB | 98 |
| 300 | An export of 1.6 MB | 615 | 185 |
| 300 | A report of 0.5 MB | 335 | 145 |
| 600 | A heat map of 0.4 MB | 224 | 143 |

**Cause.** Only routes that asked for it had their replies counted. An export gave up its memory once its last pieces were queued. And a client that was cut off kept its connection, with the pieces in it.

**Fix.** One layer, `http/reply.rs`, counts every reply from 256 KiB until its last piece has gone, and closes the connection of a client that it cuts off.
A reply that finds no room is dropped, and made again in its turn. A change is not repeated, and gets 503. Chunks, reports and backups wait before they are made, since making 60 chunks at once still took 479 MiB.

**Limits.** A smaller reply counts as a connection's own buffer, and so does what a server passes on during an upgrade.

**Tests.** `replies_that_nobody_reads_stay_within_memory` in `crates/cli`, and the one in `http/reply.rs`.

**Cost.** Those replies can now wait or get 429, and a stalled export is also cut off when other replies have waited for it. 30 clients at once that did read got the same bytes in each case, and no refusal. Not timed.
