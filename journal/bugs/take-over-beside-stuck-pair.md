# A take-over did nothing beside a majority that could not start

**Found by** a tester of the operator's tools (a model) that had not written the code.

**How it showed.** Of three machines one was gone, and the other two restarted. Their 503 named `--take-over`, which logged that a majority answers.

**Cause.** It counted two of three as a cluster that works, while a voter that restarts needs both others.

**Fix.** The flag is ignored only if enough voters answer for this one to start, or a majority commits its join within 6 s. The check for a newer log stays.

**Test.** `restores::a_take_over_frees_a_majority_...` in `crates/control`. It failed before.

**Cost.** A flag that was left on the command line now also acts if the third machine is over 6 s late. That one then drops its log, and catches up.
