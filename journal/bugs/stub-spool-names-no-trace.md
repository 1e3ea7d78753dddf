# Advice for a spool of stubs destroyed its only copy

**Found by** a tester of the connectors (a model) that had not written the code.

**How it showed.** `import` of an uploaded spool with another `--first-step` advised another name, which failed, or `delete`, which lost the recording.

**Cause.** A stub counted as a whole rank for any trace.

**Fix.** New spools have no stubs (spool-emptied.md). For those of earlier releases, `import` opens no new trace, and a refusal says that the trace
is the only copy. `--partial` still takes the ranks that are left.

**Test.** `record::kept::a_spool_of_stubs_says_where_its_ranks_are`, on stubs that 0.3.0 wrote.

**Cost.** None.
