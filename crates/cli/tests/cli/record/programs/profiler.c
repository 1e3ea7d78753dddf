/* A profiling tool, which has collectives of its own. With -DSHIM, a library that only passes on.
 * With -DFORTRAN, one that takes 3 s over its report on a Fortran program. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <unistd.h>

#ifdef SHIM
#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
int MPI_Barrier(MPI_Comm comm) { return NEXT(MPI_Barrier)(comm); }
int PMPI_Get_library_version(char *text, int *length) { return NEXT(PMPI_Get_library_version)(text, length); }
#elif defined FORTRAN
void mpi_finalize_(int *error) { *error = sleep(3) || PMPI_Barrier(MPI_COMM_WORLD) || PMPI_Finalize(); }
#else
static int calls;
int MPI_Init(int *count, char ***words) { return PMPI_Init(count, words) || PMPI_Barrier(MPI_COMM_WORLD); }
int MPI_Barrier(MPI_Comm comm) { return PMPI_Barrier(comm) || !++calls; }
int MPI_Finalize(void) {
    int all;
    PMPI_Allreduce(&calls, &all, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (all != 2) PMPI_Abort(MPI_COMM_WORLD, 1);
    return PMPI_Finalize();
}
#endif
