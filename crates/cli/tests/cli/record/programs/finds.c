/* One rank finds a message three times between probes that find none, and then receives it. */
#include <mpi.h>

int main(int argc, char **argv) {
    int word = 0, found;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Isend(&word, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, &request);
    for (int finds = 0; finds < 3; finds += found) {
        MPI_Iprobe(0, 2, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        MPI_Iprobe(0, 1, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        if (finds && !found) break;
    }
    MPI_Recv(&found, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
