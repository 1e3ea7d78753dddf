# Refused calls filled the Raft log

**Found by** a tester of the store (a model) that had not written the code.

**Showed as** 916 MiB of disk and 241 MiB of memory on each voter, after 120 refused calls with a description of 2 MB.

**Cause.** A command was judged only when its entry was applied.

**Fix.** A large command is first tried on a copy of the newest catalogue, and a refusal is returned from there. That
covers every reason for a refusal, and not only the size.

**Test.** `door::large_input_that_is_refused_does_not_enter_the_log`.

**Cost.** One read and one shallow copy of the catalogue for each such call.
