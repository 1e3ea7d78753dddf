# The heat map of nodes cut a wait down to its step's length

**Found by** a tester of the clients (a model) that had not written the code, as a lead.

**Showed as** "waiting 100.0% of 10.00 ms" for a node that waited 89 ms in that step.

**Cause.** A node that is ahead waits in a step before the slowest rank begins it. The page divided by the step's length and stopped at 100%.

**Fix.** Such a cell gives the wait itself, and says that it began earlier.

**Test.** "the heat map gives the whole wait of a node that enters a step early" in `crates/cli/tests/browser/figures.mjs`.

**Cost.** None.
