# The form lost a removed stall

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** a refused run, when the scenario of one without a stall was changed.

**Cause.** A list of choices dropped a value that it lacked, here [`of=stall`](old-command-fails-on-remove-stall.md).

**Fix.** It keeps the value that it was given.

**Test.** "a stall can be taken out", in `cli/tests/browser/views.mjs`.

**Cost.** None.
