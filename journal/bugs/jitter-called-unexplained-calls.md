# Jitter was called unexplained time in calls

**Found by** the model that [sketched the tables](../sketched-tables.md). Under `--jitter`, `why` on `solver` rightly gave 55 ms to the jitter in a sum. A note then said that 63 ms lay in calls, and that nothing explained it.

**Cause.** The note added up the calls' residuals, and a detour within a call is in its residual.

**Fix.** It takes each call's detours off first, as the causes do. That costs nothing.

**Test.** `doubts::detours_in_calls_are_not_called_unexplained` in `crates/blame`.
