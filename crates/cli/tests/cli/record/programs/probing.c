/* Probes in vain 100,000 times. */
#include <mpi.h>

int main(int argc, char **argv) {
    int has_come;
    MPI_Init(&argc, &argv);
    for (int poll = 0; poll < 100000; poll++) MPI_Iprobe(0, 9, MPI_COMM_WORLD, &has_come, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
