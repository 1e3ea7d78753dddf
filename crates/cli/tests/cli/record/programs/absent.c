/* absent HOW: 12 steps. In step 8, rank 1 is `stopped` or `sleeping` for 300 ms inside an allreduce,
 * or is late by as much while a `helper` thread polls, or while rank 0 `polls` and backs off.
 * A `heartbeat` is that with messages between other threads. With `worker`, it is late while each
 * rank's halo is exchanged by another thread, which polls.
 * With `untraced`, a thread computes and never calls MPI. */
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "ripplecast.h"

#define W MPI_COMM_WORLD
#define IS(name) (!strcmp(how, name))

static const char *how;
static int rank, step, waker[2];
static volatile int over;

/* An operation runs inside the allreduce, on each of two ranks. */
static void reduce(void *in, void *out, int *count, MPI_Datatype *type) {
    if (step != 8 || rank != 1) return;
    if (IS("sleeping")) usleep(300000);
    if (IS("stopped") && write(waker[1], "", 1) == 1) raise(SIGSTOP);
}

static void *listen_for_end(void *unused) {
    for (int found; !over; usleep(200)) MPI_Iprobe(MPI_ANY_SOURCE, 9, W, &found, MPI_STATUS_IGNORE);
    return unused;
}

/* Rank 0 sends about every millisecond, and rank 1 listens in three ways. */
static void *beat(void *unused) {
    MPI_Message message;
    MPI_Request request;
    for (int turn = 0, last = 0, found; !last; turn++) {
        if (rank == 0) {
            usleep(1000), last = over;
            MPI_Send(&last, 1, MPI_INT, 1, 9, W);
        } else if (turn % 3 == 0) {
            MPI_Recv(&last, 1, MPI_INT, 0, 9, W, MPI_STATUS_IGNORE);
        } else if (turn % 3 == 1) {
            MPI_Mprobe(0, 9, W, &message, MPI_STATUS_IGNORE);
            MPI_Mrecv(&last, 1, MPI_INT, &message, MPI_STATUS_IGNORE);
        } else {
            MPI_Irecv(&last, 1, MPI_INT, MPI_ANY_SOURCE, 9, W, &request);
            for (found = 0; !found; usleep(100)) MPI_Test(&request, &found, MPI_STATUS_IGNORE);
        }
    }
    return unused;
}

static void *exchange(void *unused) {
    MPI_Request requests[2];
    int in, done = 0;
    MPI_Irecv(&in, 1, MPI_INT, 1 - rank, 0, W, requests);
    MPI_Isend(&step, 1, MPI_INT, 1 - rank, 0, W, requests + 1);
    while (!done) MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
    return unused;
}

static void *compute(void *unused) {
    struct timespec used = {0};
    while (used.tv_nsec < 200000000) {
        for (volatile int turn = 0; turn < 1000000; turn++) {}
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
    }
    while (!over) usleep(1000);
    return unused;
}

int main(int argc, char **argv) {
    int level, value = 0, found;
    pthread_t thread;
    MPI_Op op;
    how = argv[1];
    if (IS("stopped") && !pipe(waker) && !fork()) {
        close(waker[1]);
        if (read(waker[0], &value, 1) == 1) usleep(300000), kill(getppid(), SIGCONT);
        _exit(0);
    }
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
    MPI_Comm_rank(W, &rank);
    const int polls = IS("polls") || IS("heartbeat");
    MPI_Op_create(reduce, 1, &op);
    if (IS("helper")) pthread_create(&thread, NULL, listen_for_end, NULL);
    if (IS("heartbeat")) pthread_create(&thread, NULL, beat, NULL);
    if (IS("untraced")) pthread_create(&thread, NULL, compute, NULL), sleep(2);
    MPI_Barrier(W);
    for (step = 1; step <= 12; step++) {
        ripplecast_step(step);
        usleep(step == 8 && rank == 1 && (IS("helper") || IS("worker") || polls) ? 303000 : 3000);
        if (IS("worker")) pthread_create(&thread, NULL, exchange, NULL), pthread_join(thread, NULL);
        if (polls && rank == 1) MPI_Send(&value, 1, MPI_INT, 0, 0, W);
        for (int pause = 10; polls && rank == 0; usleep(pause *= 2)) {
            MPI_Iprobe(1, 0, W, &found, MPI_STATUS_IGNORE);
            if (found && !MPI_Recv(&value, 1, MPI_INT, 1, 0, W, MPI_STATUS_IGNORE)) break;
            if (pause > 4000) pause = 4000;
        }
        MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_INT, op, W);
        MPI_Barrier(W);
    }
    ripplecast_steps_end();
    over = 1;
    if (IS("helper") || IS("heartbeat") || IS("untraced")) pthread_join(thread, NULL);
    return MPI_Finalize();
}
