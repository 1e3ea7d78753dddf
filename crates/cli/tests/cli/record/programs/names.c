/* The program's own functions, named like MPI's, end with jumps. With -DLIBRARY, it is the job's library. */
#include <mpi.h>
#define APART __attribute__((noipa))
#define ENDS(name) APART void name(void) { MPI_Barrier(MPI_COMM_WORLD); }
#ifdef LIBRARY
ENDS(mpi_group_sum_)
#else
void mpi_group_sum_(void);
static int rank;
ENDS(mpi_halo)
static ENDS(mpi_barrier)
ENDS(MPI_Halo)
/* As in a module of Fortran, and in a namespace of C++. */
ENDS(__mpi_type_MOD_edges)
ENDS(_ZN3mpi4haloEv)
APART void either(int way) { if (way) mpi_barrier(); else MPI_Comm_rank(MPI_COMM_WORLD, &rank); }
APART int plain(void) { return MPI_Barrier(MPI_COMM_WORLD) + 1; }

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    mpi_halo();
    either(1);
    MPI_Halo();
    __mpi_type_MOD_edges();
    _ZN3mpi4haloEv();
    mpi_group_sum_();
    plain();
    MPI_Finalize();
    return 0;
}
#endif
