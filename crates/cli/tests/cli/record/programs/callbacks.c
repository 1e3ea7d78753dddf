/* A callback makes one call within another on each rank. The argument says which: see `main`. */
#include <mpi.h>
#include <signal.h>
#include <string.h>
#include <sys/time.h>
#define IS(name) (strcmp(argv[1], name) == 0)
static MPI_Request other = MPI_REQUEST_NULL;
static volatile int ticks;

/* At -O2, most of these end with a jump. */
int wait_for_other(MPI_Comm comm, int key, void *value, void *state) { return MPI_Wait(&other, MPI_STATUS_IGNORE); }
void handle(MPI_Comm *comm, int *code, ...) { MPI_Barrier(MPI_COMM_WORLD); }
int query(void *state, MPI_Status *status) { return 0; }
int cancel(void *state, int is_complete) { return 0; }
int meet(void *state) { return MPI_Barrier(MPI_COMM_WORLD); }
int drop_other(void *state) { return MPI_Request_free(&other); }

void test(void) {
    int done;
    MPI_Test(&other, &done, MPI_STATUS_IGNORE);
}

void tick(int signal) { test(), ticks++; }

int main(int argc, char **argv) {
    int key;
    MPI_Comm comm;
    MPI_Errhandler handler;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    if (IS("attribute")) {
        MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, wait_for_other, &key, 0);
        MPI_Comm_dup(MPI_COMM_WORLD, &comm);
        MPI_Comm_set_attr(comm, key, 0);
        MPI_Comm_free(&comm);
    } else if (IS("error")) {
        MPI_Comm_create_errhandler(handle, &handler);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
        MPI_Send(&key, 1, MPI_INT, 9, 0, MPI_COMM_WORLD);
    } else if (IS("request") || IS("local")) {
        MPI_Recv_init(&key, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, &other);
        MPI_Grequest_start(query, IS("local") ? drop_other : meet, cancel, 0, &request);
        MPI_Grequest_complete(request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
        signal(SIGALRM, tick);
        setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
        while (ticks < 300) test();
        signal(SIGALRM, SIG_IGN);
    }
    return MPI_Finalize();
}
