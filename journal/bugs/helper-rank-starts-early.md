# A profiling tool's set-up counted as part of the run

**Found by** a tester of the clients (a model) that had not written the code. It came with [an earlier fix](tool-replaces-world.md), and was in no release.

**How it showed.** A tool kept a rank for itself, and took 2 s in `MPI_Init`. A run of 0.6 s had a total of 2.67 s.

**Cause.** The kept rank was placed where MPI's own `MPI_Init` returned.

**Fix.** It has no events and no time. In a table, one row says `no-events` for it, since without that the table imported only with `--partial`.

**Test.** `record::tools::a_rank_that_a_tool_keeps_…` in `crates/cli`.

**Cost.** Earlier releases cannot read that row.
