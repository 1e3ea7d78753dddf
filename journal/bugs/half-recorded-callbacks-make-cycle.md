# A message between two callbacks made a cycle

**Found by** a tester of recent fixes (a model) that had not written the code. No release has it.

**Showed as** a good job whose trace was refused for a cycle.

**Cause.** The send was in a kind of callback that was not recorded, and the receive in one that was.

**Fix.** [Recording the calls in callbacks](callback-calls-are-dropped.md) was undone.

**Test.** None of its own, since the code is gone. The tester's job has its trace again.
