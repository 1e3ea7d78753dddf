# A batch was stored after its token was revoked

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** a chunk that read 404 after `revoke`, and appeared once a paused collector went on. Its client got 401, and the true bytes then got 409.

**Cause.** The token was checked before and after the write, and nothing fenced the write itself.

**Fix.** The collector checks again before it keeps its claims on the keys, and otherwise gives them back. The token's hash goes with each write, and the holder checks just before it writes.
Each check goes by a word from the leader that is under 0.25 s old, and `revoke` returns 0.5 s after its commit.

**Rejected.** Taking a write back afterwards: the same bytes may have been acknowledged to another token. Nor may a holder that refuses drop its claim, since another may have written.

**Limits.** A write that waited for its disk [was fenced later](revoked-upload-waits-for-disk.md). Until all servers are of 0.6, only the collector checks.

**Tests.** `warrants.rs` in `crates/store`, and `a_batch_that_was_let_in_before_…` in `crates/server`.

**Cost.** `revoke` takes 0.5 s longer. A holder that collects nothing itself asks the leader up to four times a second while it takes such writes, and refuses them if it cannot. Uploads were not timed.
