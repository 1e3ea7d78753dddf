# An ensemble without marks was taken for a task farm (partly fixed)

**Found by** a developer (a model), as a lead, and confirmed with tables.

**Showed as** one step and "No fault" for three pairs of ranks that never meet, of which one stalled for 500 ms of 1 s and so made fewer steps. `--partial` changed nothing, since each pair ended with a whole step.

**Cause.** Any rank that went round the common loop of messages less often made the job a farm. And only a trace that was trimmed got [both readings](bug-cut-ensemble.md) of a slower member.

**Fix.** Some ranks that messages link, as workers are through their dealer, must differ among themselves. Otherwise each member has steps of its own, as it had already if its loop held a collective.
An import with `--partial` gives both readings even if nothing is trimmed. Without the flag it counts as whole.

**Open.** A tester (a model) found that one message to each member at start-up links them, and the job is one step again. The expected failure is `explanations/ensemble-taken-for-farm.py`.
Leaving out pairs with few messages was not tried, since workers that steal from random others have only such pairs. A fix needs to know which messages lie in the loop.

**Test.** `killed::an_unmarked_ensemble_that_ends_between_steps_is_no_farm_and_gets_both_readings` in `crates/graph`. The opposite case is `steps::workers_that_lose_the_same_number_of_turns_are_still_a_farm`.

**Cost.** Such a trace is surveyed once more. Not measured.
