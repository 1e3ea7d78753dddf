"""Three threads of each rank post a wildcard receive and a synchronous send, and wait for both.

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
    int out = 0, in, tag = (long)thread;
    unsigned seed = tag + 7 * rank;
    MPI_Request q[2];
    MPI_Status s[2];
    for (int i = 0; i < 6000; i++) {
        if (rand_r(&seed) % 20 == 0) usleep(300);
        MPI_Irecv(&in, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_COMM_WORLD, q);
        MPI_Issend(&out, 1, MPI_INT, rank ^ 1, tag, MPI_COMM_WORLD, q + 1);
        MPI_Waitall(2, q, s);
    }
    return 0;
}
int main(int argc, char **argv) {
    int provided, more = atoi(argv[1]) - 1;
    pthread_t threads[2];
    MPI_Init_thread(0, 0, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 3; step++) {
        MPI_Pcontrol(7001);
        for (long i = 0; i < more; i++) pthread_create(threads + i, 0, exchange, (void *)(i + 1));
        exchange(0);
        for (int i = 0; i < more; i++) pthread_join(threads[i], 0);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}
"""


def check():
    return kit.have_no_cycle([kit.job("mpich", 2, SOURCE)] * 6)


kit.main(check)
