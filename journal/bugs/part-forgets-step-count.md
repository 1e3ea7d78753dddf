# A later part dropped an earlier part's --step-count

**Found by** a tester of [that fix](import-keeps-earlier-step-count.md) (a model) that had not written it.

**Showed as** a choice of steps that stood or fell by the order of two `--part` imports. 0.3.0 kept it in both.

**Cause.** The fix had every import of a file forget an earlier choice.

**Fix.** Only an import of the whole file does.

**Test.** `own_work::an_import_without_a_step_count_drops_an_unfinished_ones`.

**Cost.** None.
