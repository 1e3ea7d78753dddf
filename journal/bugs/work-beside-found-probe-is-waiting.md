# Work between probes of a message that had come was taken for waiting

**Found by** a tester of recent fixes (a model) that had not written the code. No release has it.

**Showed as** 9 to 32 ms for a job with 450 ms of work, under `--slow-comm by=-100%`. Between its tiles, a rank probed for a stop message and for its next input, which was there already.

**Cause.** To keep [a polling loop whole](idle-call-breaks-polling-loop.md), the recorder wrote a probe that found the same message again as an empty poll. The receive then seemed to end one long wait.

**Fix.** That was undone.

**Test.** `record::calls::every_probe_that_finds_a_message_is_recorded_with_it`.
