/* An error handler ends the job by `exit`, which calls MPI_Finalize. */
#include <mpi.h>
#include <stdlib.h>

static void finalize(void) { MPI_Finalize(); }
static void give_up(MPI_Comm *comm, int *code, ...) { exit(0); }

int main(int argc, char **argv) {
    MPI_Errhandler handler;
    MPI_Init(&argc, &argv);
    atexit(finalize);
    MPI_Comm_create_errhandler(give_up, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Send(&argc, -1, MPI_INT, 0, 0, MPI_COMM_WORLD);
    return 1;
}
