/* Each of ten steps leaves a call by a jump, and makes a sum: from a "shallower" frame, a "deeper" one or the "same".
   With "inner" the jump stays within an attribute's callback, and with "alarm" it is out of a signal's handler. */
#include <mpi.h>
#include <setjmp.h>
#include <signal.h>
#include <string.h>
#include <unistd.h>
#define IS(name) (strcmp(how, name) == 0)
#define APART __attribute__((noipa))
static const char *how;
static sigjmp_buf resume;
static int word, sum;

void on_error(MPI_Comm *comm, int *code, ...) { siglongjmp(resume, 1); }
void on_alarm(int number) { siglongjmp(resume, 1); }
int on_query(void *state, MPI_Status *status) { return raise(SIGALRM); }
int on_other() { return 0; }

#define FAIL MPI_Send(&word, 1, MPI_INT, 9, 0, MPI_COMM_WORLD)
#define ADD MPI_Allreduce(&word, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD)
APART void fail(void) { FAIL, word = 0; }
/* It leaves the frames of the failed call as they were. */
APART void add_deeper(void) {
    volatile char untouched[20000];
    untouched[0] = 0, ADD, word = untouched[0];
}

APART void turn(void) {
    MPI_Request request;
    if (!sigsetjmp(resume, 1)) {
        if (IS("alarm")) {
            MPI_Grequest_start(on_query, on_other, on_other, 0, &request);
            MPI_Grequest_complete(request), MPI_Wait(&request, &(MPI_Status){0});
        } else if (IS("same")) {
            FAIL;
        } else {
            fail();
        }
    }
    if (IS("deeper")) add_deeper();
    else ADD;
}

int on_delete(MPI_Comm comm, int key, void *value, void *state) { return turn(), 0; }

int main(int argc, char **argv) {
    int key;
    MPI_Comm comm;
    MPI_Errhandler handler;
    how = argv[1];
    MPI_Init(&argc, &argv);
    signal(SIGALRM, on_alarm);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, on_delete, &key, 0);
    MPI_Comm_create_errhandler(on_error, &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    for (int step = 0; step < 10; step++) {
        MPI_Pcontrol(7001);
        if (IS("inner")) MPI_Comm_dup(MPI_COMM_WORLD, &comm), MPI_Comm_set_attr(comm, key, 0), MPI_Comm_free(&comm);
        else turn();
    }
    return MPI_Finalize();
}
