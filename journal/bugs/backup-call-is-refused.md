# A client with other names for its servers waited 5 s for a paused one

**Found by** a tester of the web view (a model) that had not written the code, in the fix of [slurm-jobs-answer-for-each-other](slurm-jobs-answer-for-each-other.md).

**How it showed.** With a secret, `localhost` for `127.0.0.1`, and the first server paused, each read took 5.1 s, against 1.0 s in 0.3.0.

**Cause.** The second server's refusal was dropped as transient, so the client never found out whose its addresses were.

**Fix.** Each try finds that out for itself, and is then sent again.

**Test.** `clusters::a_second_server_that_is_asked_...` in `crates/api`.

**Cost.** Such a command took 2.0 s on a busy machine, since it waits 1 s for the paused address.
