# A callback's collective went to a freed communicator

**Found by** a tester of recent fixes (a model) that had not written the code. No release has it.

**Showed as** a good job whose trace was refused as cut off.

**Cause.** A communicator that a copy callback had made unrecorded had the handle of a freed one, which the agent kept for callbacks.

**Fix.** [Recording the calls in callbacks](callback-calls-are-dropped.md) was undone.

**Test.** None of its own, since the code is gone. The tester's job has its trace again.
