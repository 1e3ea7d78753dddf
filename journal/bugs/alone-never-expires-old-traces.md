# A lone server never expired an earlier release's traces (closed)

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** On `serve --alone`, such traces showed a date of expiry in the past, and stayed.

**Cause.** Events expire only once they have a summary, which takes this release's graph. A server that is alone rebuilds only what is asked for.

**Fix.** Expiry asks for the rebuild of a trace that is due and has no summary.

**Test.** `retention::a_server_that_is_alone_expires_...` in `crates/cli`.

**Cost.** One build of each such trace.
