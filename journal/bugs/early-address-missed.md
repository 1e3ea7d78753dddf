# Calls through an early address were missed

**Found by** the project's own records.

**How it showed.** A program that loaded MPI itself, and looked a function up before `MPI_Init`, had those calls missing from a trace that passed as whole.

**Cause.** MPI's symbols were replaced only in `MPI_Init`, unless the program was linked with it.

**Fix.** They are replaced while `dlopen` loads MPI, before any address can be had (recorder-changes-result.md). Such programs no longer
need MPI in `LD_PRELOAD`.

**Test.** `record::harmless::each_plug_in_reaches_its_own_mpi_and_only_the_real_one_is_recorded`, whose second sum goes through such an address.

**Cost.** None.
