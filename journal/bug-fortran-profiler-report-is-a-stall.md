# A profiler's report is a stall in a Fortran job (open)

**Found by** a tester of [the fix for C](bug-profiler-report-is-a-stall.md) (a model) that had not written it. 0.3.0 has it too.

**Shows as** a stall of 400 ms in the last step of a healthy Fortran job, under both MPIs. A PMPI tool wraps `mpi_finalize_`, and
takes that long over its report before it calls `PMPI_Finalize`.

**Cause.** A Fortran stub only notes its caller, so the trace ends at the tool's `PMPI_Finalize`.

**Tried.** Nothing.

**Expected failure.** `tests/known_issues/recorder/fortran-profiler-report-is-a-stall.py`.
