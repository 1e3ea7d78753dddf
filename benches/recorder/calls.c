/* Nanoseconds a call, for a rank that does nothing but send to itself.
 *
 *     calls loop|tags|overlap|shuffled|threads
 *
 * The best window is for a machine that is not idle. */
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>

enum { WINDOWS = 10, CALLS = 480000 };
static const double out = 1;

static void post(double *in, int tag, MPI_Request *receive, MPI_Request *send) {
    MPI_Irecv(in, 1, MPI_DOUBLE, 0, tag, MPI_COMM_WORLD, receive);
    MPI_Isend(&out, 1, MPI_DOUBLE, 0, tag, MPI_COMM_WORLD, send);
}

static void rounds(int calls, int first_tag, int tags) {
    double in;
    MPI_Request requests[2];
    for (int round = 0; round < calls / 3; round++) {
        post(&in, tags > 1 ? round % tags : first_tag, requests, requests + 1);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
}

/* Irecv, Isend and Waitall. */
static void loop(void) { rounds(CALLS, 0, 1); }

/* No round is like a recent one. */
static void tags(void) { rounds(CALLS, 0, 30000); }

/* A receive is posted one round ahead, so some request is always open. */
static void overlap(void) {
    double in[2];
    MPI_Request requests[2], ahead;
    MPI_Irecv(in + 1, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, &ahead);
    for (int round = 0; round < CALLS / 3; round++) {
        requests[0] = ahead;
        post(in + round % 2, 0, &ahead, requests + 1);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
    MPI_Send(&out, 1, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD);
    MPI_Wait(&ahead, MPI_STATUS_IGNORE);
}

/* Eight requests, and a wait for each in a random order. */
static void shuffled(void) {
    static unsigned long long random = 1;
    double in[4];
    MPI_Request requests[8];
    for (int round = 0; round < CALLS / 16; round++) {
        for (int tag = 0; tag < 4; tag++) post(in + tag, tag, requests + tag, requests + 4 + tag);
        for (int left = 8; left > 0; left--) {
            random = random * 6364136223846793005ull + 1442695040888963407ull;
            int next = (random >> 32) * left >> 32;
            MPI_Wait(requests + next, MPI_STATUS_IGNORE);
            requests[next] = requests[left - 1];
        }
    }
}

static void *half(void *tag) {
    rounds(CALLS / 2, *(int *)tag, 1);
    return NULL;
}

/* The loop, on two threads. */
static void threads(void) {
    pthread_t helper;
    int own[] = {0, 1};
    pthread_create(&helper, NULL, half, own + 1);
    half(own);
    pthread_join(helper, NULL);
}

int main(int argc, char **argv) {
    const char *names[] = {"loop", "tags", "overlap", "shuffled", "threads"};
    void (*shapes[])(void) = {loop, tags, overlap, shuffled, threads}, (*shape)(void) = NULL;
    for (int index = 0; argc == 2 && index < 5; index++)
        if (!strcmp(argv[1], names[index])) shape = shapes[index];
    if (!shape) return fputs("calls loop|tags|overlap|shuffled|threads\n", stderr), 2;
    int provided;
    double total = 0, best = 1e9;
    MPI_Init_thread(&argc, &argv, shape == threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &provided);
    for (int window = 0; window < WINDOWS; window++) {
        double began = MPI_Wtime();
        shape();
        double ns = (MPI_Wtime() - began) * 1e9 / CALLS;
        total += ns;
        best = ns < best ? ns : best;
    }
    printf("%.1f ns a call, and %.1f in the best window\n", total / WINDOWS, best);
    return MPI_Finalize();
}
