# A tail call in a function named like MPI's left its region

**Found by** a tester of recent fixes (a model) that had not written the code.

**Showed as** the caller's region for the last MPI call of a function named `mpi_...`, or of a routine in a Fortran module so named, with no count in the health report.
Under `-mcmodel=large`, that happened with any name.

**Cause.** [Following tail calls](tail-call-leaves-its-region.md) took any such symbol for MPI's own. A large code model calls and jumps only through registers, so no jump was seen.

**Fix.** A name alone is MPI's only if the standard gives it to a recorded call, in a binding's spelling. Any other is MPI's if the library that defines it has the profiling names too.
A function that loads a call's whole address and has a jump through a register counts as jumping there. A site in such code keeps its caller if that loads the call's address, and
that of no function which jumps there. The others take the call's name and are counted, since the registers are not followed.

**Cost.** For a name in doubt, the agent looks through the rank's libraries once for each site. Not measured.

**Tests.** `a_function_that_is_only_named_like_mpis_keeps_its_last_call` and `last_calls_in_a_large_code_model_are_counted_and_others_keep_their_region`, in `record::lines`.
