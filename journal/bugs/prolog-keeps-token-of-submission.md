# The prolog prefers the token with which a job was submitted (open)

**Found by** a tester (a model) that had not written the code. A job is submitted from a shell with an expired token, and its script exports a good one. Ranks that Open MPI's `mpirun` starts on the first host use the old one, and say "set RIPPLECAST_TOKEN". The trace stays `uploading` until `slurm collect`. `srun` in the same script works.

**Cause.** The script's prolog copies the inherited token to `RIPPLECAST_PROLOG_TOKEN`, and `agent/src/settings.rs` prefers that.

**No fix has been tried yet.** The likeliest tries the job's own token when the prolog's is refused, if both are for one cluster.

**Expected failure.** `prolog-keeps-token-of-submission` in `tests/known_issues`.
