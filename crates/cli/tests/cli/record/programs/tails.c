/* At -O2, each of these functions ends with a jump. With -DLIBRARY, it is the job's library. */
#include <mpi.h>
#define APART __attribute__((noipa))
#define WORLD MPI_COMM_WORLD
static int in, out;
#ifdef LIBRARY
APART void in_library(void) { MPI_Scan(&in, &out, 1, MPI_INT, MPI_SUM, WORLD); }
void to_library(void) { in_library(); }
#else
void to_library(void);
APART void sum(void) { MPI_Allreduce(&in, &out, 1, MPI_INT, MPI_SUM, WORLD); }
APART void inner(void) { MPI_Bcast(&in, 1, MPI_INT, 0, WORLD); }
APART void other(void) { MPI_Bcast(&out, 1, MPI_INT, 1, WORLD); }
APART void outer(int way) { if (way) inner(); else sum(); }
APART void either(int way) { if (way) inner(); else other(); }
APART void bare(MPI_Comm comm) { MPI_Barrier(comm); }
void (*volatile to_own)(void) = sum;
__typeof__(MPI_Reduce) *volatile to_mpi = MPI_Reduce;

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    sum();
    outer(1);
    bare(WORLD);
    to_library();
    to_mpi(&in, &out, 1, MPI_INT, MPI_SUM, 0, WORLD);
    either(1);
    to_own();
    MPI_Finalize();
    return 0;
}
#endif
