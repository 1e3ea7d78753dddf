/* racing WAY: two threads on each of two ranks, in ways that only their real order makes valid. */
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "ripplecast.h"

#define WORLD MPI_COMM_WORLD
#define IS(name) (!strcmp(way, name))
static int rank;
static char *way;

static void put(int tag) { MPI_Send(&tag, 1, MPI_INT, 1 - rank, tag, WORLD); }
static void get(int tag) { MPI_Recv(&(int){0}, 1, MPI_INT, 1 - rank, tag, WORLD, MPI_STATUS_IGNORE); }

/* Both threads of rank 1 serve one tag, and rank 0 sends no request before the last reply. */
static void pool(int own) {
    for (int turn = 0; turn < 300; turn++) {
        MPI_Request request;
        MPI_Message message;
        if (!own && IS("probes")) ripplecast_next_step();
        if (rank == 0) {
            if (!own) usleep(turn % 7 * 100), put(0), get(1), put(0), get(1);
            continue;
        }
        if (IS("requests")) {
            MPI_Irecv(&(int){0}, 1, MPI_INT, 0, 0, WORLD, &request);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        } else if (IS("probes")) {
            MPI_Mprobe(0, 0, WORLD, &message, MPI_STATUS_IGNORE);
            MPI_Mrecv(&(int){0}, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
        } else get(0);
        put(1);
    }
}

/* One call lasts for seconds, in which the agent saves what depends on its send. */
static void lasting(int own) {
    if (own && rank == 0)
        MPI_Sendrecv_replace(&own, 1, MPI_INT, 1, 0, 1, 1, WORLD, MPI_STATUS_IGNORE);
    if (own) return;
    if (rank == 1) get(0);
    for (int step = 0; step < 35; step++) ripplecast_next_step(), usleep(100000), MPI_Barrier(WORLD);
    if (rank == 1) put(1);
}

static void persistent(int own) {
    for (int turn = 0, in; turn < 3000; turn++) {
        MPI_Request both[2];
        MPI_Recv_init(&in, 1, MPI_INT, 0, own, MPI_COMM_SELF, both);
        MPI_Send_init(&turn, 1, MPI_INT, 0, own, MPI_COMM_SELF, both + 1);
        MPI_Startall(2, both);
        MPI_Waitall(2, both, MPI_STATUSES_IGNORE);
        MPI_Request_free(both), MPI_Request_free(both + 1);
    }
}

static void groups(int own) {
    MPI_Group all;
    MPI_Comm_group(WORLD, &all);
    for (int turn = 0; turn < 100; turn++) {
        MPI_Comm made;
        MPI_Comm_create_group(WORLD, all, own, &made);
        if (own) MPI_Bcast(&(int){0}, 1, MPI_INT, 0, made);
        else MPI_Barrier(made);
        MPI_Comm_free(&made);
    }
}

static void *run(void *own) {
    (IS("lasting") ? lasting : IS("persistent") ? persistent : IS("groups") ? groups : pool)(!!own);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t other;
    way = argv[1];
    MPI_Init_thread(NULL, NULL, MPI_THREAD_MULTIPLE, &(int){0});
    MPI_Comm_rank(WORLD, &rank);
    pthread_create(&other, NULL, run, &other);
    run(NULL);
    pthread_join(other, NULL);
    return MPI_Finalize();
}
