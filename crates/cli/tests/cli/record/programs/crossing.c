/* crossing probes|waitall: three threads on each of two ranks, whose synchronous sends race. */
#include <mpi.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
static int rank, probes;

static void *exchange(void *thread) {
    int out = 0, in, tag = (long)thread;
    unsigned seed = tag + 7 * rank;
    for (int turn = 0; turn < 1000; turn++) {
        MPI_Message message;
        MPI_Request both[2];
        if (rand_r(&seed) % 20 == 0) usleep(300);
        if (!probes) {
            MPI_Irecv(&in, 1, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, both);
            MPI_Issend(&out, 1, MPI_INT, 1 - rank, tag, WORLD, both + 1);
            MPI_Waitall(2, both, MPI_STATUSES_IGNORE);
        } else if (rank == 0) {
            MPI_Ssend(&out, 1, MPI_INT, 1, 0, WORLD);
            MPI_Recv(&in, 1, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
        } else {
            MPI_Mprobe(0, 0, WORLD, &message, MPI_STATUS_IGNORE);
            MPI_Mrecv(&in, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
            MPI_Ssend(&out, 1, MPI_INT, 0, 0, WORLD);
        }
    }
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t others[2];
    probes = !strcmp(argv[1], "probes");
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(WORLD, &rank);
    for (long i = 0; i < 2; i++) pthread_create(others + i, NULL, exchange, (void *)(i + 1));
    exchange(NULL);
    for (int i = 0; i < 2; i++) pthread_join(others[i], NULL);
    return MPI_Finalize();
}
