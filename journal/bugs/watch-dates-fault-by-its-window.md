# A fault is dated by the first judged step (closed)

**Found by** a tester of the clients and answers (a model) that had not written the code. `watch` and `diagnose --steps` said "from step 186 on" of a fault that began in step 61.

**Cause.** A finding is cut to the judged steps, and its first step was worded as the onset.

**Fix.** One that has the first judged step is "in steps 186..300", which dates nothing. `diagnose` of the whole run has the onset.

**Test.** `several::the_first_judged_step_is_not_given_as_the_onset`.

**Cost.** None.
