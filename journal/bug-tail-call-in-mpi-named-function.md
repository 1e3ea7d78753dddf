# A tail call in a function named like MPI's leaves its region (open)

**Found by** a tester of recent fixes (a model) that had not written the code.

**Shows as** the caller's region for the last MPI call of a function named `mpi_...`, or of a routine in a Fortran module so named, with no count in the health report.

**Cause.** [Following tail calls](bug-tail-call-leaves-its-region.md) takes any such symbol for MPI's own (`mpi_word` in `agent/src/tail_calls.rs`).

**No fix was tried.**

**Expected failure.** `tests/known_issues/recorder/tail-call-in-mpi-named-function.py`.
