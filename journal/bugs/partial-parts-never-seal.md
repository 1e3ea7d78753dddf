# Parts of a killed job's spool all succeeded, and never sealed it

**Found by** a tester of disks (a model) that had not written the code.

**Showed as** a trace that stayed `uploading` after every `import --partial --part` had exited with 0.

**Cause.** An unfinished rank is never declared, so only a cut seals such a trace. No part asks for one, and rightly: it cannot know
that the others have been sent.

**Fix.** A part that has an unfinished or missing rank sends what it has, fails, and names the one command that finishes the trace.

**Test.** `record::kept::parts_of_a_killed_job_say_that_they_cannot_seal_it`.

**Cost.** That last command reads the whole spool.
