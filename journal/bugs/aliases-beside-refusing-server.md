# A server that refused everyone kept clients from their own cluster

**Found by** a tester of the web view (a model) that had not written the code, in the fix of [slurm-jobs-answer-for-each-other](slurm-jobs-answer-for-each-other.md).

**How it showed.** A second cluster had a lost server's address, and rightly refused all calls there. A client that listed its servers by other names then failed on the healthy ones too.

**Cause.** That server still named its cluster on `/healthz`, so the client saw two.

**Fix.** It names none while it refuses everyone.

**Test.** `access::a_server_that_refuses_all_...` in `crates/server`.

**Cost.** None.
