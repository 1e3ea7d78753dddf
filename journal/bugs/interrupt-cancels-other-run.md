# Ctrl-C cancelled another command's run

**Found by** a tester of the clients (a model) that had not written the code.

**Showed as** a detached run cancelled, when a second command with the same scenario was interrupted.

**Cause.** A user's identical unfinished run is shared, and the command cancelled whichever run it had been given.

**Fix.** It cancels with its submit's key. The commit checks that this key made the run, and that no other submit was
given it, with a key or without. That also spares a run which this command made and a later one shares.

**Test.** `own_work::ctrl_c_spares_a_run_that_another_command_asked_for`.

**Cost.** If both commands are interrupted, the run goes on, and each says so.
