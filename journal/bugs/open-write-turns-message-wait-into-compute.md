# An open write hid a recorded wait for a message

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** 0.01 s of waiting for 1 s, in a loop that probes, tests a finished send and sleeps. 0.5.0 was right.

**Cause.** Every test with no outcome [counted as a file call](recorded-file-polls-are-communication.md) while only file requests were open, which broke the loop up.

**Fix.** It does not after a probe, until the rank receives.

**Test.** `record::files::polls_are_file_calls_only_if_they_can_be_for_nothing_else`.

**Cost.** A comparison for each call in the agent. It was not measured.
