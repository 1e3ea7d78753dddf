# The prolog sent a job's commands to another cluster

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Under real Slurm, a job with a cluster of its own got `steps` from the centre's trace of that name, and its `delete` destroyed that trace.

**Cause.** The prolog exported its cluster under the names that every command reads.

**Fix.** It exports `RIPPLECAST_PROLOG_URL`, `_TOKEN` and `_CA`, which only agents read, and only when the prolog records them. The prolog inherits the job's token
and cannot tell that from its own. So the agent withholds a token that equals the job's, if the job's URL shares no address with the prolog's.

**Test.** `record::only_copy::a_prolog_leaves_the_jobs_own_commands_their_cluster`, and the agent's `a_token_for_the_jobs_own_cluster_does_not_go_to_the_prologs`.

**Cost.** A job whose commands relied on the prolog's URL must now set its own.
