# A killed `generate --pace` could not be repeated

**Found by** a tester of the operator's tools (a model) that had not written the code.

**Showed as** a refusal with its cure. No answer is wrong.

**Cause.** A paced job's chunks hold the time of day at which it began, so the second try has other bytes.

**Fix.** The command takes that time from its first rank's first stored report, and catches up with the job. It is still refused if other ranks' first reports were saved and that one was not, or if its token may read no chunk.

**Test.** `uploads::a_paced_job_that_was_killed_goes_on_when_it_is_given_again`.

**Cost.** One read of a chunk before the pacing begins.
