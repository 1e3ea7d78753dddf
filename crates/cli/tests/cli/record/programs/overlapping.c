/* ARGV[1] steps, which are marked unless there is an ARGV[2]. In each, one message is sent for the next
 * step, and a wildcard receive is posted for it. Rank 1 stalls 20 steps before the end. */
#include <stdlib.h>
#include <unistd.h>

#include "ripplecast.h"

__attribute__((noinline)) int sum(int word) {
    MPI_Allreduce(MPI_IN_PLACE, &word, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    return word;
}

int main(int argc, char **argv) {
    int rank, words[64], steps = atoi(argv[1]);
    MPI_Request ahead;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Irecv(0, 0, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &ahead);
    for (int step = 1; step <= steps; step++) {
        if (argc < 3) ripplecast_step(step);
        usleep(rank == 1 && step == steps - 20 ? 1000000 : 500);
        if (step > 1) MPI_Recv(words, 64, MPI_INT, !rank, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Send(0, 0, MPI_INT, !rank, 2, MPI_COMM_WORLD);
        MPI_Wait(&ahead, MPI_STATUS_IGNORE);
        for (int call = 0; call < 100 + 60 * rank; call++) MPI_Send(0, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
        if (step < steps) MPI_Irecv(0, 0, MPI_INT, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, &ahead);
        if (step < steps) MPI_Send(words, step % 64, MPI_INT, !rank, 1, MPI_COMM_WORLD);
        sum(step);
    }
    if (argc < 3) ripplecast_steps_end();
    return MPI_Finalize();
}
