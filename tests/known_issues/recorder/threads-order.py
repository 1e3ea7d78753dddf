"""Three threads make synchronous sends on one tag, and three take them with matched probes.

The valid job is refused as a cycle. It is a race, so several are recorded.
The control has one thread.
"""

import kit

DEPENDS_ON_TIMING = True
SOURCE = r"""
#include <mpi.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
static int rank;
static void *exchange(void *thread) {
    unsigned seed = (long)thread + 7 * rank;
    for (int turn = 0, value = 0; turn < 4000; turn++) {
        MPI_Message message;
        if (rand_r(&seed) % 20 == 0) usleep(300);
        if (rank == 0) {
            MPI_Ssend(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
            MPI_Recv(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        } else {
            MPI_Mprobe(0, 0, MPI_COMM_WORLD, &message, MPI_STATUS_IGNORE);
            MPI_Mrecv(&value, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
            MPI_Ssend(&value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        }
    }
    return 0;
}
int main(int argc, char **argv) {
    int level, more = atoi(argv[1]) - 1;
    pthread_t threads[2];
    MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (long i = 0; i < more; i++) pthread_create(threads + i, 0, exchange, (void *)(i + 1));
    exchange(0);
    for (int i = 0; i < more; i++) pthread_join(threads[i], 0);
    return MPI_Finalize();
}
"""


def check():
    return kit.have_no_cycle([kit.job("mpich", 2, SOURCE)] * 10)


kit.main(check)
