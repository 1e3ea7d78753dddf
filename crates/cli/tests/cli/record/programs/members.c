/* Two pairs of ranks that never meet. The second is done after 5 steps, and the first is killed in its 40th.
   With an argument, rank 0 also sends to rank 2 in its first 8 steps. */
#include <signal.h>
#include <unistd.h>

#include "ripplecast.h"

int main(int argc, char **argv) {
    int rank, word;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 1; rank < 2 || step <= 5; step++) {
        ripplecast_step(step);
        if (rank == 0 && step == 40) raise(SIGKILL);
        usleep(100000);
        MPI_Sendrecv(&rank, 1, MPI_INT, rank ^ 1, 0, &word, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (argc > 1 && rank == 0 && step <= 8) MPI_Send(&rank, 1, MPI_INT, 2, 1, MPI_COMM_WORLD);
        if (argc > 1 && rank == 2) MPI_Recv(&word, 1, MPI_INT, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        while (rank == 0 && step == 10 && (access("done-2", F_OK) || access("done-3", F_OK))) usleep(1000);
    }
    return symlink(".", rank == 2 ? "done-2" : "done-3") || MPI_Finalize();
}
