# The recorder sent calls to the wrong library

**Found by** a tester of the recorder (a model) that had not written the code.

**How it showed.** With a serial library's MPI stubs and a real MPI in one process, each in its own scope, `MPI_Allreduce` gave 1 for 2, or the job aborted.

**Cause.** The library exported MPI's names, so it took every caller's calls, and passed them all to the first file that had the name.

**Fix.** It exports none of them, but for `MPI_Pcontrol`, which does nothing in MPI. The linker binds each call as it would
without the recorder, and the symbols of the library that has MPI's profiling interface are pointed at the stubs. That has to happen
before the program can call them, so the library defines `__gmon_start__`, which the start-up code of every loaded library calls.
This replaces the choice in recorder-exports.md.

**Not taken.** Choosing the library by the return address is wrong after a tail call, and the test has one. Wrapping `dlopen` changes
which caller's search path it uses.

**Test.** `record::harmless::each_plug_in_reaches_its_own_mpi_and_only_the_real_one_is_recorded`.

**Cost.** A program built with `-pg` has its own `__gmon_start__`, so if it also loads MPI while it runs, MPI has to be preloaded.
It also caused [first-mpi-is-taken](first-mpi-is-taken.md) and [profiler-report-is-a-stall](profiler-report-is-a-stall.md).
