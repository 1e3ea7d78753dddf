# `compare` paired steps that were not the same

**Found by** a tester of the operator's tools (a model) that had not written the code.

**It showed** after an upgrade that found other steps in an unmarked trace, as up to +17,119% between two runs of one scenario.

**Cause.** The two lists of steps were paired by position, whatever graph each run had.

**Fix.** Runs of different graphs are compared only if they have the same steps: the same marked ones, or found ones that end at the same recorded times. The refusal names the command that runs
the earlier scenario with the present steps. An earlier run is still compared with the recording of its own time.

**Test.** `upgrade::runs_whose_steps_were_found_otherwise_are_not_compared`, in `crates/cli`.

**Cost.** None.
