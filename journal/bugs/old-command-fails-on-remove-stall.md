# 0.5.0's command failed on any run with `--remove-stall`

**Found by** a tester of the operator's tools and the clients (a model) that had not written the code.

**Showed as** "unknown field `remove_stall`" from `run` and from `runs`, between the upgrade of the servers and that of the clients.

**Cause.** [Removing a stall](changes-combine-wrongly.md) got keys of its own in the scenario, and 0.5.0 refuses keys that it does not know.

**Fix.** Replies spell it as a mend `of=stall`, which a request may repeat.

**Test.** `combined::a_job_without_its_stall_answers_further_changes_as_one_that_never_stalled`.

**Cost.** A reply no longer lists the clauses that the server found for the stall. `why` gives them.
