# `watch` said that a job had ended while its next launch hung

**Found by** a tester (a model) that had not written the code. Its script was lost, so the case was rebuilt from its name, with a real job.

**It showed** when `record` ran a script with two launches. After the first, `watch` said "The job has ended" and found no fault, while the second hung.

**Cause.** A trace holds one launch, and later ones only go to the spool. The answer spoke of the job.

**Fix.** The cluster has the same chunks whether or not the script goes on. So the answer says that the recorded launch has ended, and a note gives both readings. `state` is that of the launch, and later ones are still not followed.

**Test.** `record::watching::the_end_of_a_scripts_first_launch_is_not_called_the_end_of_the_job` in `crates/cli`.

**Cost.** One more note.
