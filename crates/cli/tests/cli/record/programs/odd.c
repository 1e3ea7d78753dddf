/* Steps from -2, beside a large thread-local array. The message of step 1 is too long for its buffer. */
#include "ripplecast.h"

static __thread int scratch[1 << 14];

__attribute__((noinline)) void pass_on(int rank, int step) {
    if (rank == 0) MPI_Send(scratch, step == 1 ? 2 : 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    else MPI_Recv(scratch, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    scratch[0]++;
}

int main(void) {
    int rank;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    for (int step = -2; step <= 3; step++) ripplecast_step(step), pass_on(rank, step);
    return MPI_Finalize();
}
