/* On each of two ranks, three threads talk to their twins in each step, and one serves the other
 * rank's main thread throughout. They take turns at every way to send and to receive. */
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

#include "ripplecast.h"

#define W MPI_COMM_WORLD
#define NO MPI_STATUS_IGNORE
#define FROM MPI_ANY_SOURCE

enum { STEPS = 30, LARGE = 1 << 17, ASK = 1, REPLY = 2 };
static int rank;
static __thread char data[LARGE];

static void take(int tag) {
    MPI_Message message;
    MPI_Request request;
    int how = rand() % 6, found = 0;
    if (how == 0) MPI_Probe(FROM, tag, W, NO);
    if (how <= 1) MPI_Recv(data, LARGE, MPI_BYTE, FROM, tag, W, NO);
    if (how == 2) MPI_Mprobe(FROM, tag, W, &message, NO), MPI_Mrecv(data, LARGE, MPI_BYTE, &message, NO);
    for (; how == 3 && !found; usleep(30)) MPI_Improbe(FROM, tag, W, &found, &message, NO);
    if (how == 3) MPI_Imrecv(data, LARGE, MPI_BYTE, &message, &request);
    if (how >= 4) MPI_Irecv(data, LARGE, MPI_BYTE, FROM, tag, W, &request);
    for (; how == 4 && !found; usleep(30)) MPI_Test(&request, &found, NO);
    if (how == 3 || how == 5) MPI_Wait(&request, NO);
}

static void give(int tag) {
    MPI_Request request;
    int how = rand() % 3, bytes = rand() % 2 ? LARGE : 8;
    if (how == 0) MPI_Send(data, bytes, MPI_BYTE, 1 - rank, tag, W);
    if (how == 1) MPI_Ssend(data, bytes, MPI_BYTE, 1 - rank, tag, W);
    if (how == 2) MPI_Isend(data, bytes, MPI_BYTE, 1 - rank, tag, W, &request), MPI_Wait(&request, NO);
}

static void *serve(void *unused) {
    for (int step = 0; step < STEPS; step++) take(ASK), give(REPLY);
    return unused;
}

static void *talk(void *tag) {
    for (int turn = 0; turn < 3; turn++) {
        if (rank) give((long)tag), take((long)tag);
        else take((long)tag), give((long)tag);
    }
    return NULL;
}

int main(int argc, char **argv) {
    int provided;
    pthread_t server, threads[2];
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(W, &rank);
    srand(rank + 1);
    pthread_create(&server, NULL, serve, NULL);
    for (int step = 0; step < STEPS; step++) {
        ripplecast_next_step();
        for (long i = 0; i < 2; i++) pthread_create(threads + i, NULL, talk, (void *)(10 + i));
        talk((void *)12);
        for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
        give(ASK), take(REPLY);
        MPI_Barrier(W);
    }
    pthread_join(server, NULL);
    return MPI_Finalize();
}
