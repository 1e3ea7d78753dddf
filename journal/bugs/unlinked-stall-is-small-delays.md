# A stall behind one-sided calls could not be removed

**Found by** a tester of the clients (a model) that had not written the code. Release 0.3.0 has it too.

**It showed** in a ring that exchanges halos by post, start, complete and wait. `why` named a stall of 300 ms, but `--remove-stall` gave nothing back, and `diagnose` put the loss down to "small delays".

**Cause.** Such calls keep their recorded length. Those that the stall held up in its own step were shortened with it, but the delay reaches further ranks in each later step, and their calls were nobody's.

**Fix.** `Books::wake` follows a step's largest stall through the late calls of the steps that follow, in a trace that has something that is not modelled.
A call belongs to it if it is about as late, and is its rank's first such, which keeps a slow network out. `--remove-stall` and `diagnose` shorten those too.

**Limit.** It ends at a step that is [long itself](stall-swallows-next-fault.md), or after more steps that reach no new rank than the stall would fill, or 16. One-sided calls are still not modelled, as the health report and each prediction say.

**Test.** `unlinked::a_stall_that_unlinked_calls_pass_on_from_step_to_step_is_taken_out_whole` in `blame`. The recorded ring now gives back 298 ms.

**Cost.** None seen: 600 new random programs of `diagnosed` are marked no worse than before.
