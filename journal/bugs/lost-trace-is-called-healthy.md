# Status dropped a known loss, and could say "healthy"

**Found by** testers of the store and of the operator's tools (models) that had not written the code. It came with the fix of [sound-trace-is-called-lost](sound-trace-is-called-lost.md), and was never released.

**How it showed.** A sealed trace has lost chunks. While a server was down, `lost_chunks` was 0. During a join or a drain, 16 of about 4,300 replies also said `healthy`.

**Cause.** A trace that could not be counted was treated as one that was counted and whole.

**Fix.** Such a trace is *unchecked*, which is a problem of its own in the status. A loss stands until a count finds the chunks, but deleting the trace is advised only if the latest count found it too.
A server that knows of a loss keeps counting, so that it repeats none that ended long ago.

**Tests.** `a_loss_stands_until_…` in `control/src/losses.rs`. `collect::status_keeps_a_loss_…` and `a_server_that_is_not_asked_again_…` in `crates/server`.

**Cost.** While a loss stands, each server that knows of it counts again after a second, and half a second more for each member. Status can be unhealthy for a moment as the members change.
Losses are kept in memory, so a server that has never counted one gives 0 while it cannot count, and says that it cannot.
