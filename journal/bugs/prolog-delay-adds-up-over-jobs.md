# The prolog's delay added up over a chain of jobs

**Found by** a tester of the fixes (a model) that had not written the code. It came of [bounding the recorder's delay](recorder-harms-the-job.md).

**How it showed.** With spools that took 0.6 s, the sixth job of a chain that submits itself, and all later ones, went unrecorded.

**Cause.** A job inherited `RIPPLECAST_HELD_MS` from the one that submitted it, and its prolog had that much less patience.

**Fix.** The prolog exports the job's number beside it, and heeds only its own job's.

**Test.** `record::hung_folders::a_job_does_not_inherit_the_delay_of_the_one_that_submitted_it`.

**Cost.** One more variable.
