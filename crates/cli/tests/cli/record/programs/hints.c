/* Gives a communicator its hints, for which neither library waits for another rank. */
#include <mpi.h>

int main(int argc, char **argv) {
    MPI_Info hints;
    MPI_Init(&argc, &argv);
    MPI_Info_create(&hints);
    MPI_Comm_set_info(MPI_COMM_WORLD, hints);
    return MPI_Finalize();
}
