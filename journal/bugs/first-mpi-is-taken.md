# The recorder took the first library that looked like MPI

**Found by** a tester of the recorder's changes (a model) that had not written the code. It came with the fix of [recorder-changes-result](recorder-changes-result.md), and was never released.

**How it showed.** A job crashed in endless recursion behind a shim that had `PMPI_Get_library_version` but no `MPI_Init`. With two MPIs loaded and the second in use, no rank was recorded.

**Cause.** Only the first library with that name was intercepted, and only its `MPI_Init` told whether it had been already. So the shim was intercepted at each load, and a stub became its own target.

**Fix.** No function is replaced twice. Each stub has four ways in, so up to four libraries of a binding are intercepted, each with its own targets. The MPI that `MPI_Init` passes through is recorded,
and calls to another are passed on.

**Tests.** In `record::harmless`: `of_two_mpis_that_are_loaded_the_one_that_is_started_is_recorded`, and the shim of `a_library_in_front_of_mpi_runs_and_its_own_work_is_not_recorded`.

**Cost.** A few more instructions in each call (not timed), and a larger library. A fifth library of one binding is not intercepted.
