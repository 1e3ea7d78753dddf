# Ranks in `MPI_Win_start` were said to hold the job up

**Found by** a tester of the clients (a model) that had not written the code.

**How it showed.** A target left without its last `MPI_Win_post`. `diagnose` named the origins, and not the target.

**Cause.** The calls of an epoch announced no partners, as in [hang-blames-wrong-rank](hang-blames-wrong-rank.md).

**Fix.** Posts and completions are counted for each pair of ranks and window, like messages (`agent/src/meetings.rs`).

**Tests.** The case `epoch` of `record::hangs` in `crates/cli`, and `planted` in `crates/agent`.

**Cost.** Each of the four calls writes one or two more records. A post or a start makes four local queries, to check that its group still has the ranks that were cached for it. That was not measured.
