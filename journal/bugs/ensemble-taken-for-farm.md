# An ensemble without marks was taken for a task farm

**Found by** a developer (a model), as a lead, and confirmed with tables.

**Showed as** one step and "No fault" for three pairs of ranks that never meet, of which one stalled for 500 ms of 1 s and so made fewer steps. `--partial` changed nothing, since each pair ended with a whole step.

**Cause.** Any rank that went round the common loop of messages less often made the job a farm. And only a trace that was trimmed got [both readings](cut-ensemble.md) of a slower member.

**Fix.** Some ranks that messages link, as workers are through their dealer, must differ among themselves. Otherwise each member has steps of its own, as it had already if its loop held a collective.
An import with `--partial` gives both readings even if nothing is trimmed. Without the flag it counts as whole.

**The rest is fixed too.** A tester (a model) found that one message to each member at start-up linked them, and the job was one step again. Leaving out pairs with few messages would not do, since workers that steal from random others have only such pairs.
A job that may be a farm is now surveyed with each rank's own steps, and only the [messages inside those](../components.md) link ranks. `diagnose` tells what the stalled member lost, though the others set the run's length.
The tests are `components::messages_at_start_up_...` in `crates/graph` and `apart::a_stall_in_an_unmarked_ensemble_...` in `crates/blame`.

**Test.** `killed::an_unmarked_ensemble_that_ends_between_steps_is_no_farm_and_gets_both_readings` in `crates/graph`. The opposite case is `steps::workers_that_lose_the_same_number_of_turns_are_still_a_farm`.

**Cost.** A real farm is surveyed once more. Not measured.
