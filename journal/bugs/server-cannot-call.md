# A server that could not call got jobs

**Found by** a tester of faults (a model) that had not written the code.

**How it showed.** With its own connections dropped, a server passed every probe, and the jobs that it was given to lead
never began.

**Cause.** A probe showed only that a server could answer.

**Fix.** A server whose last call for news or to the leader has failed calls the leader back before it answers a probe. If it
cannot, it is marked down as any silent one.

**Test.** `reach::a_server_that_cannot_call_...` in `crates/control`, which fails without the call back.

**Cost.** One more call after a failed one.
