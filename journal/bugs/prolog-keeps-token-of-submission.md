# The prolog prefers the token with which a job was submitted

**Found by** a tester (a model) that had not written the code. A job is submitted from a shell with an expired token, and its script exports a good one. Ranks that Open MPI's `mpirun` starts on the first host use the old one, and say "set RIPPLECAST_TOKEN". The trace stays `uploading` until `slurm collect`. `srun` in the same script works.

**Cause.** The script's prolog copies the inherited token to `RIPPLECAST_PROLOG_TOKEN`, and `agent/src/settings.rs` prefers that.

**Fix.** If the job's token differs from the prolog's, the agent asks the cluster once with the prolog's. If that is unknown there, and the job's addresses are seen to be that cluster's, it uses the job's.
Always preferring the job's would override a token that the centre reads from a file.

**Cost.** One more call for each connection of a job that has two tokens. **Test.** `the_jobs_own_token_stands_in_for_one_that_the_cluster_does_not_know` in `record::slurm`.
