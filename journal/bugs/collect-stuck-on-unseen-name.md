# `slurm collect` failed for ever on another group's name

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** If a trace that the user could not see had the step's name, the spool was never imported.

**Cause.** `collect` looked the name up, and took "not found" for free.

**Fix.** It begins its upload through the same function as the agents, which takes the other name on the refusal that says so.

**Test.** The agent's `only_a_name_that_is_taken_is_given_up`.

**Cost.** One more request a spool.
