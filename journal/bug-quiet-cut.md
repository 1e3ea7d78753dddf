# A rank that was cut off with nothing open passed as whole (partly open)

**Found by** the project's own records.

**Showed as** a clean health report for a table in which one rank stops two steps before the others.

**Cause.** Only unmatched messages, missing collectives or the writer's word counted as signs of a cut.

**Fix.** A rank that ends within a step, and as long before the others as the steps that it lacks would take, is reported as
`stops_early`, which bears on the answers. It is not refused: the same rows are a valid trace of a job whose rank had no more to do,
and nothing waits for it in the later steps. What is left cannot be seen in the data: ranks that all stop in the same step with nothing
open. A rank of an unmarked trace that stops between its last receives and sends still shows only as unmatched messages.

**Test.** `matching::a_rank_that_stops_early_with_nothing_open_is_not_taken_for_whole`, with a coupled job as its control.

**Cost.** None.

**Expected failure.** `tests/known_issues/cluster/quiet-cut.py`. It cuts all ranks in one step. The unmarked trace has none.
