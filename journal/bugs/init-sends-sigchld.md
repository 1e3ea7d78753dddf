# `MPI_Init` sent the program a `SIGCHLD`

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** A program whose handler takes that signal for a helper's death ended in `MPI_Init`.

**Cause.** The agent began as the rank's child, and detached by ending that first process.

**Fix.** A go-between starts the agent and leaves it an orphan. It is cloned with no exit signal, and never calls `exec`, which would give it one.

**Test.** `record::harmless::starting_mpi_gives_the_program_no_child_and_no_signal`.

**Cost.** None.
