# The prolog withheld a job's token from its own cluster

**Found by** a tester of the fixes (a model) that had not written the code.

**How it showed.** A job uploaded nothing if its `RIPPLECAST_URL` named only other servers of the prolog's cluster. Its spool stayed.

**Cause.** [The fix for redirected commands](prolog-redirects-commands.md) keeps a job's token from another cluster, and told clusters by the text of their addresses.

**Fix.** If no address is the same, the agent asks without a token. The prolog's server says whether all the job's addresses are its cluster's, which holds also while those servers are down.
For an alias or a tunnel, the agent compares the cluster's id at both addresses. It asks again at each attempt to upload, off its main thread.

**Not taken.** `/v1/owner` shows that a server knows a token, but is refused under TLS.

**Test.** `record::only_copy::a_jobs_token_goes_to_the_prologs_cluster_only_if_that_is_the_jobs_under_another_name`.

**Cost.** In such a job, each agent that uploads makes one more request, and for an alias one more to each address. That was not timed.
