/* A ring that ends normally. Rank 0 then sends rank 1 two messages that it never reads. */
#include <mpi.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, size, token = 0, got;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int step = 0; step < 12; step++) {
        usleep(2000);
        MPI_Send(&token, 1, MPI_INT, (rank + 1) % size, 0, MPI_COMM_WORLD);
        MPI_Recv(&got, 1, MPI_INT, (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Allreduce(&token, &got, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    }
    for (int last = 0; rank == 0 && last < 2; last++) {
        usleep(20000);
        MPI_Send(&token, 1, MPI_INT, 1, 9, MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
