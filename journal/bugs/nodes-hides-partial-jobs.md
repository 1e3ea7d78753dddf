# `nodes` did not say that a job was partial

**Found by** a tester of the clients and connectors (a model) that had not written the code.

**Showed as** an answer from a trimmed trace with no word of that. It was found by reading.

**Cause.** It read only the jobs' summaries.

**Fix.** A note counts those jobs, and names one.

**Test.** `sick_hosts::a_partial_job_is_said_to_be_so`.

**Cost.** It decodes each job's health report. That was not measured.
