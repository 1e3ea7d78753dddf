# A client with two tunnels to one cluster was refused

**Found by** a tester of the web view (a model) that had not written the code, in the fix of [slurm-jobs-answer-for-each-other](slurm-jobs-answer-for-each-other.md).

**How it showed.** With a secret, and two addresses that the servers do not advertise, every command failed if a round trip took over 1 s or the proxies passed on only `/v1/`.

**Cause.** The client wanted the server's own cluster from `/healthz`, within 1 s.

**Fix.** It reads that from the refusal, and gives the other addresses twice as long as that took, from 1 to 8 s.

**Test.** `clusters::settles_on_a_cluster_behind_proxies_...` in `crates/api`.

**Cost.** A second cluster behind a proxy that hides `/healthz` is not noticed.
