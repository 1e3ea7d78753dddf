# `advise` omits or understates a gain (open)

**Found by** a tester (a model) that had not written the code. These came with, or were left by, the fixes of [advice-differs-from-its-run](advice-differs-from-its-run.md) and [advice-misleads](advice-misleads.md).

- One lone sum beside eight in the same function has the packing go untried, though it gains 22%. `Counts::fewer` gives up on any count of 1. 0.7.0 advised it.
- For a load that grows on the same ranks, fixed weights gain "no more than about 24 ms", and really 167. By reading, `steady_loads` leaves the growth out.
- A long job with wildcard receives only in its early steps is told to remove its barriers with no condition. `has_messages` sees only the surveyed middle.

**No fix has been tried yet.** Pack by communicator, bound the weights by all of a rank's load, and state the condition unless the whole trace has no message.

**Test.** The expected failure under this name has the first case.
