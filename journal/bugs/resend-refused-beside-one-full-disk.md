# One full disk and one stopped server refused uploads for good

**Found by** a tester of the core (a model) that had not written the code.

**Showed as** 429 with no time to retry during a restart, for a new chunk and for the repeat of an acknowledged one. An import failed that would have gone on seconds later.

**Cause.** A server that is down is no holder, so the one full disk's refusal was the only failure, and was passed on as final.

**Fix.** The reply is 503 if the missing holder could make up the quorum, or if a server that is down may have a repeat's second copy. Two full holders still refuse a new chunk with figures.

**Test.** `one_full_disk_beside_a_server_that_is_down_…` in `crates/store`.

**Cost.** If that server never returns, clients try again until their patience ends. The error names both cures.
