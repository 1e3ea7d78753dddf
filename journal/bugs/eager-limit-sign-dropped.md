# `--loggp S=+4096` set the limit to 4,096

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a lower eager limit, where the user meant to add to it.

**Cause.** [An earlier fix](added-bandwidth-sets-it.md) refused a sign on `L`, `o`, `g` and `G`, but not on `S`.

**Fix.** It is refused there too.

**Test.** A row in the list of refusals in `crates/sim/tests/sim/scenarios.rs`.

**Cost.** None.
