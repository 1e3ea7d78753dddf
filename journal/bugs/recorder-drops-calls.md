# Finished calls were missing

**Found by** a tester (a model) that had not written the code. **It is fixed.**

| How it showed | Cause | Fix | Test, in `record` |
|---|---|---|---|
| After a `longjmp` out of an error handler, no call was recorded | The thread still counted as within the failed call | A call within another checks, by unwinding, that the other's frame is still there. If not, that one is recorded as failed | `a_job_is_recorded_on_after_a_jump_out_of_a_call` |
| By reading, a call that an exception left had no record, unless its callback had made a call | Only a kept place was freed | The same record | `an_error_handler_may_throw_or_yield_to_a_coroutine` |
| With a signal blocked, callbacks' calls were left out | A blocked signal with a handler was taken for being in that handler | Only the unwinder decides | `a_callbacks_calls_are_recorded_while_a_signal_is_blocked` |
| After a cancel, a deadlock was not named. 0.6.0 named it | A tight loop's posts are put off in the rank's own memory, and a call that blocked never wrote them | They are written before any call that may block. The ring also has a copy, which the agent takes if the rank dies | `receives_that_follow_such_a_loop_are_saved_though_their_rank_is_killed` |

Comparing depths would not do for the jump: the next call may come from deeper down, above the old frames' unchanged bytes. MPI's and tools' own calls within a call are unwound once for each site.

**Left.** The time of a jump is not known, so the failed call lasts until the next. If a signal's handler jumps out of the library's own code, that may hold a lock, so the rank's recording ends there and needs `--partial`. So it does after a jump out of a call on another stack.

**Cost.** The ring has 4 KiB more, and its version is 12. A call from a signal's handler within another is now always unwound.
