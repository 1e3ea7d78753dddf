# A quota was open just after a cut

**Found by** a tester (a model) that had not written the code.

**How it showed.** For about 2 s after a cut had healed, the server that had been cut off said that a user past her quota used nothing, and took her new trace.

**Cause.** Open traces are measured by asking all servers, and failed replies were left out of the sum.

**Fix.** The count fails with 503 if two holders of any group of those traces are up and do not answer.

**Test.** `outages::an_upload_is_measured_with_one_holder_silent_and_not_with_two` in `crates/store`.

**Cost.** `retention`, and a new trace of a user with a quota and several open ones, wait until such servers answer or are marked down. What only servers that are down hold is still not counted.
