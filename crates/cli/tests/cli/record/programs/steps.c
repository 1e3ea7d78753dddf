/* steps STEPS [stall|die|flood|pause]: a ring with a barrier each step. In step 8, rank 1 sleeps for
 * 300 ms, or is killed, or makes more calls than the recorder's ring holds, or waits for a file. */
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "ripplecast.h"

__attribute__((noinline)) int pass_on(int rank, int ranks) {
    MPI_Sendrecv_replace(&rank, 1, MPI_INT, (rank + 1) % ranks, 0, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    return rank;
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int step = 1; step <= atoi(argv[1]); step++) {
        ripplecast_step(step);
        const char *fate = step == 8 && rank == 1 && argc > 2 ? argv[2] : "";
        usleep(strcmp(fate, "stall") ? 2000 : 302000);
        if (!strcmp(fate, "die")) raise(SIGKILL);
        for (int i = 0; !strcmp(fate, "pause") && access("go-on", F_OK) && i < 30000; i++) usleep(10000);
        for (int i = 0; !strcmp(fate, "flood") && i < 300000; i++)
            MPI_Send(&i, 1, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD);
        if (pass_on(rank, ranks) != (rank + ranks - 1) % ranks) abort();
        MPI_Barrier(MPI_COMM_WORLD);
    }
    ripplecast_steps_end();
    return MPI_Finalize();
}
