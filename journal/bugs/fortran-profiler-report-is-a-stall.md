# A profiler's report was a stall in a Fortran job

**Found by** a tester of [the fix for C](profiler-report-is-a-stall.md) (a model) that had not written it. 0.3.0 had it too.

**It showed as** a stall of 400 ms in the last step of a healthy Fortran job, under both MPIs. A PMPI tool wraps `mpi_finalize_`, and
takes that long over its report before it calls `PMPI_Finalize`.

**Cause.** A Fortran stub only noted its caller, so the trace ended at the tool's `PMPI_Finalize`.

**Fix.** The stub of Fortran's `MPI_Finalize` notes the time too. The trace ends then, and calls within it are passed on unrecorded.

**Test.** `record::tools::a_report_at_the_end_of_a_fortran_job_is_not_recorded` in `crates/cli`.

**Cost.** None.
