# A profiler's report was recorded as a stall

**Found by** a tester of the recorder's changes (a model) that had not written the code. It came with the fix of [recorder-changes-result](recorder-changes-result.md), and was never released.

**How it showed.** Under a PMPI tool that writes a report in `MPI_Finalize`, the last step took 441 ms for 40 and gained the tool's collectives. Regions were named after the tool's wrappers.

**Cause.** Only MPI's own library was intercepted, which lies below the tool.

**Fix.** A library that defines `MPI_Finalize` and needs a `PMPI_` function is intercepted too, and the outermost call is the one recorded. A serial library's stubs need no such function.

**Left.** A tool that does not wrap `MPI_Finalize`, or finds all of MPI by `dlsym`, counts as part of the program.

**Test.** `record::harmless::a_library_in_front_of_mpi_runs_and_its_own_work_is_not_recorded`.

**Cost.** None beyond that of [first-mpi-is-taken](first-mpi-is-taken.md).
