/* Two ranks communicate in callbacks, in the way that ARGV[1] names. With ARGV[2], rank 0 stalls once before it frees. */
#include <mpi.h>
#include <pthread.h>
#include <setjmp.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define IS(name) (strcmp(how, name) == 0)
#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE
static const char *how;
static int rank, word, sum, stall;
static MPI_Comm inner, side;
static MPI_Request spare;
static jmp_buf resume;

static void add_up(MPI_Comm comm) {
    MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, comm);
    if (sum != 1) abort();
}

int on_copy(MPI_Comm comm, int key, void *state, void *value, void *copy, int *keeps) {
    MPI_Comm_dup(WORLD, &inner);
    if (rank == 0) MPI_Send(&word, 1, MPI_INT, 1, 7, inner);
    *(void **)copy = value, *keeps = 1;
    return 0;
}

int on_delete(MPI_Comm comm, int key, void *value, void *state) {
    MPI_Request request;
    if (IS("copied")) {
        if (rank == 1) MPI_Recv(&word, 1, MPI_INT, 0, 7, inner, IGNORE);
        MPI_Comm_free(&inner);
    } else if (IS("local")) {
        MPI_Request_free(&spare);
    } else if (IS("polled")) {
        MPI_Ibarrier(WORLD, &request);
        for (int done = 0; !done;) MPI_Test(&request, &done, IGNORE);
    } else {
        add_up(IS("own") ? comm : WORLD);
    }
    return 0;
}

int on_window(MPI_Win window, int key, void *value, void *state) {
    add_up(WORLD);
    return 0;
}

void on_error(MPI_Comm *comm, int *code, ...) {
    add_up(WORLD);
    if (IS("jumps")) longjmp(resume, 1);
}

void *chat(void *unused) {
    for (int turn = 0, word = 0; turn < 2000; turn++) MPI_Sendrecv_replace(&word, 1, MPI_INT, !rank, 0, !rank, 0, side, IGNORE);
    return 0;
}

void turn(int key) {
    MPI_Comm comm, copy;
    MPI_Request request;
    if (IS("error") || IS("jumps")) {
        if (!setjmp(resume)) MPI_Send(&word, 1, MPI_INT, 9, 0, WORLD);
        return;
    }
    if (IS("window")) {
        MPI_Win window;
        void *memory;
        MPI_Win_create_keyval(MPI_WIN_NULL_COPY_FN, on_window, &key, 0);
        MPI_Win_allocate(8, 1, MPI_INFO_NULL, WORLD, &memory, &window);
        MPI_Win_set_attr(window, key, 0);
        if (rank == 0) usleep(stall);
        MPI_Win_free(&window);
        return;
    }
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_set_attr(comm, key, 0);
    if (IS("copied")) {
        MPI_Comm_dup(comm, &copy);
        MPI_Comm_free(&copy);
        return;
    }
    if (IS("local")) MPI_Recv_init(&word, 1, MPI_INT, 0, 0, WORLD, &spare);
    /* MPICH puts the callback off until the communicator's last request is freed. */
    int waits = IS("deferred") || IS("local"), prepares = IS("persistent") && rank == 1;
    if (rank == 0) usleep(stall);
    if (waits) MPI_Ibarrier(comm, &request);
    if (prepares) MPI_Recv_init(&word, 1, MPI_INT, 0, 0, comm, &request);
    MPI_Comm_free(&comm);
    if (waits) MPI_Wait(&request, IGNORE);
    if (prepares) MPI_Request_free(&request);
}

int main(int argc, char **argv) {
    int key;
    MPI_Errhandler handler;
    pthread_t thread;
    how = argv[1];
    MPI_Init_thread(&argc, &argv, IS("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &key);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_dup(WORLD, &side);
    MPI_Comm_create_keyval(on_copy, on_delete, &key, 0);
    MPI_Comm_create_errhandler(on_error, &handler);
    if (IS("error") || IS("jumps")) MPI_Comm_set_errhandler(WORLD, handler);
    if (IS("masked")) signal(SIGUSR1, exit), sigblock(1 << (SIGUSR1 - 1));
    if (IS("threads")) pthread_create(&thread, 0, chat, 0);
    for (int step = 1; step <= 10; step++) {
        MPI_Pcontrol(7001);
        stall = argc > 2 && step == 6 ? 300000 : 0;
        usleep(5000);
        turn(key);
    }
    if (IS("threads")) pthread_join(thread, 0);
    return MPI_Finalize();
}
