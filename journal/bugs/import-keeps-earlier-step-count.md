# An import kept an unfinished one's --step-count

**Found by** a tester of the connectors (a model) that had not written the code.

**Showed as** 6 steps for 24, from an import without the flag.

**Cause.** A request without a choice leaves the earlier one, as a job's agents need, and a file's import had no way to
say "none".

**Fix.** A file's import sends `forget_steps`. A spool's import still keeps the choice that `record` made.

**Test.** `own_work::an_import_without_a_step_count_drops_an_unfinished_ones`.

**Cost.** None.
